package io.ringstream.forest;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.ringstream.forest.journal.JournalFrame;
import io.ringstream.forest.journal.JournalIndex;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Reads members and paths from a stage. Later joins only add to what it reads, so the result is the
 * same at any time after the watermark of the question, and the read need not pass through the
 * ring.
 */
public final class MemberAndPathReader {
  /** As one end of a path: the root of the set that has the other end. */
  public static final int ROOT = -1;

  private static final int MAX_PENDING = 256;

  private final int stage;
  private final StageTreeView blocks;
  private final JournalIndex journalIndex;
  private final AddressLists addressLists;

  /** A tree link on a path, which crosses it from source to destination if {@code forward}. */
  public record Hop(long address, boolean forward) {}

  /** A piece, the address of one of its names, and how many of its members are wanted. */
  public record WantedPiece(GroupMemberRange.WholeSet piece, long address, long limit) {}

  /** A tree link from the block {@code near} to {@code far}, on the way to {@code goal}. */
  private record Crossing(Hop hop, int near, int far, int goal) {}

  MemberAndPathReader(
      int stage, StageTreeView blocks, JournalIndex journalIndex, AddressLists addressLists) {
    this.stage = stage;
    this.blocks = blocks;
    this.journalIndex = journalIndex;
    this.addressLists = addressLists;
  }

  /**
   * Breaks a run of this stage into its blocks, as far as the first {@code limit} members reach.
   */
  public List<GroupMemberRange> listMembers(
      GroupMemberRange.Run run, long limit, boolean withTreeLinks) {
    var listedMembers = new ArrayList<GroupMemberRange>();
    int block = run.block();
    long members = 0;
    for (int skipped = run.skipped(); members < limit; skipped = 0) {
      if (journalIndex.isGrowth(block)) {
        long size = -journalIndex.origin(block);
        int end = (int) Math.min(size, skipped + limit - members);
        JournalFrame.Join join = journalIndex.join(blocks.joinNumber(block));
        for (long address : namesOfGrowth(block, join, skipped, end)) {
          addName(address, withTreeLinks, listedMembers);
        }
        members += end - skipped;
        if (end < size) {
          listedMembers.add(new GroupMemberRange.Run(stage, block, end, run.size() - members));
          return listedMembers;
        }
        block = join.next();
        continue;
      }
      GroupMemberRange head = memberRangeOf(block);
      listedMembers.add(head);
      members += head.size();
      if (members == run.size()) {
        return listedMembers;
      }
      JournalFrame.Join join = journalIndex.join(blocks.joinNumber(block));
      block = join.next();
      if (withTreeLinks) {
        listedMembers.add(new GroupMemberRange.TreeLink(join.address()));
      }
    }
    listedMembers.add(new GroupMemberRange.Run(stage, block, run.size() - members));
    return listedMembers;
  }

  /** Like {@link #listMembers}, for pieces that began in this stage. */
  public List<List<GroupMemberRange>> listPieces(List<WantedPiece> wanted, boolean withTreeLinks) {
    Map<Label, long[]> found =
        addressLists.pieces(
            wanted.stream().map(one -> one.piece().label()).collect(toSet()),
            wanted.stream().mapToLong(one -> LinkAddress.linkOf(one.address())).sorted().toArray());
    var lists = new ArrayList<List<GroupMemberRange>>();
    for (WantedPiece one : wanted) {
      long[] addresses = requireNonNull(found.get(one.piece().label()), "a stage lacks its piece");
      int end = (int) Math.min(addresses.length, one.piece().skipped() + one.limit());
      var listed = new ArrayList<GroupMemberRange>();
      for (int name = (int) one.piece().skipped(); name < end; name++) {
        addName(addresses[name], withTreeLinks && name > 0, listed);
      }
      if (end < addresses.length) {
        listed.add(
            new GroupMemberRange.WholeSet(one.piece().label(), false, end, addresses.length - end));
      }
      lists.add(listed);
    }
    return lists;
  }

  /**
   * The first {@code limit} tree links on the way between two blocks of one set. The join that
   * first put them in one set is on that way, and splits it into two shorter ones.
   */
  public List<Hop> path(int from, int to, int limit) {
    if (from == ROOT || to == ROOT) {
      int root = rootBefore(Integer.MAX_VALUE, Math.max(from, to));
      return path(from == ROOT ? root : from, to == ROOT ? root : to, limit);
    }
    var hops = new ArrayList<Hop>();
    Deque<Crossing> pending = new ArrayDeque<>();
    int at = from;
    int goal = to;
    while (hops.size() < limit && at != to) {
      if (pending.size() > MAX_PENDING) {
        return pathByNeighbours(from, to, limit);
      } else if (at != goal) {
        pending.push(crossing(at, goal));
        goal = pending.getFirst().near();
      } else {
        Crossing next = pending.pop();
        hops.add(next.hop());
        at = next.far();
        goal = next.goal();
      }
    }
    return hops;
  }

  /**
   * For a chain that grew at one end, where each split takes off only one link. This goes along the
   * whole chain, whose blocks mostly lie side by side.
   */
  private List<Hop> pathByNeighbours(int from, int to, int limit) {
    int fromDepth = depth(from);
    int toDepth = depth(to);
    int shared = Math.min(fromDepth, toDepth);
    int a = climb(from, fromDepth - shared);
    int b = climb(to, toDepth - shared);
    for (; a != b; shared--) {
      a = blocks.neighbour(a);
      b = blocks.neighbour(b);
    }
    int up = Math.min(fromDepth - shared, limit);
    int down = Math.min(toDepth - shared, limit - up);
    var hops = new Hop[up + down];
    for (int i = 0, at = from; i < up; i++, at = blocks.neighbour(at)) {
      hops[i] = crossing(at, blocks.neighbour(at)).hop();
    }
    for (int i = down - 1, at = climb(to, toDepth - shared - down);
        i >= 0;
        i--, at = blocks.neighbour(at)) {
      hops[up + i] = crossing(blocks.neighbour(at), at).hop();
    }
    return List.of(hops);
  }

  private long[] namesOfGrowth(int block, JournalFrame.Join join, int from, int to) {
    long first = journalIndex.firstAddress(block, join.address());
    return Arrays.copyOfRange(
        addressLists.growth(first, journalIndex.listOffset(block), to), from, to);
  }

  private static void addName(long address, boolean withLinkToParent, List<GroupMemberRange> into) {
    into.add(new GroupMemberRange.Entity(address));
    if (withLinkToParent) {
      into.add(new GroupMemberRange.TreeLink(LinkAddress.linkOf(address)));
    }
  }

  private GroupMemberRange memberRangeOf(int block) {
    long origin = journalIndex.origin(block);
    return origin >= 0
        ? new GroupMemberRange.Entity(origin)
        : new GroupMemberRange.Inherited(journalIndex.label(block), -origin, stage);
  }

  /** The join that first put two blocks in one set. */
  private Crossing crossing(int from, int to) {
    int a = from;
    int b = to;
    while (true) {
      boolean climbA = blocks.joinNumber(a) < blocks.joinNumber(b);
      int number = blocks.joinNumber(climbA ? a : b);
      JournalFrame.Join join = journalIndex.join(number);
      if (join.root() == (climbA ? b : a)) {
        return rootBefore(number, join.src()) == a
            ? new Crossing(new Hop(join.address(), true), join.src(), join.dst(), to)
            : new Crossing(new Hop(join.address(), false), join.dst(), join.src(), to);
      }
      a = climbA ? join.root() : a;
      b = climbA ? b : join.root();
    }
  }

  private int rootBefore(int joinNumber, int block) {
    int root = block;
    while (blocks.joinNumber(root) < joinNumber) {
      root = journalIndex.join(blocks.joinNumber(root)).root();
    }
    return root;
  }

  private int depth(int block) {
    int depth = 0;
    for (int at = block; !blocks.isRoot(at); at = blocks.neighbour(at)) {
      depth++;
    }
    return depth;
  }

  private int climb(int block, int steps) {
    int at = block;
    for (int i = 0; i < steps; i++) {
      at = blocks.neighbour(at);
    }
    return at;
  }
}
