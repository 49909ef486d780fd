package io.ringstream.forest;

import io.ringstream.api.Link;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;

/**
 * A part of a group's member list. Ranges are expanded stage by stage, from the newest stage to the
 * oldest, until they are single entities.
 */
public sealed interface GroupMemberRange {
  long size();

  /** A range that cannot be expanded further. */
  sealed interface Single extends GroupMemberRange {
    long address();
  }

  /** One member, by the end of a link that names it. */
  record Entity(long address) implements Single {
    @Override
    public long size() {
      return 1;
    }

    public String nameIn(Link link) {
      return LinkAddress.isDst(address) ? link.dst() : link.src();
    }
  }

  /** Not a member, but one of the group's tree links. */
  record TreeLink(long address) implements Single {
    @Override
    public long size() {
      return 0;
    }
  }

  /**
   * A whole set, made by the newest stage before {@code before} that has its label. If none has, it
   * is a piece.
   */
  record Inherited(Label label, long size, int before) implements GroupMemberRange {}

  /**
   * The last {@code size} members of a set that began whole: a group of the base, or else a piece.
   */
  record WholeSet(Label label, boolean inBase, long skipped, long size)
      implements GroupMemberRange {}

  /**
   * The {@code size} members in a stage's list from {@code block} on. Later joins never split it.
   *
   * @param skipped if that block is a growth, how many of its names come before the run
   */
  record Run(int stage, int block, int skipped, long size) implements GroupMemberRange {
    public Run(int stage, int block, long size) {
      this(stage, block, 0, size);
    }
  }
}
