package io.ringstream.admin.restore;

import static java.util.stream.Collectors.joining;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/**
 * The hold that stands in for a backup's unfinished taggings. The old cluster let no cut that reads
 * their tags run before them. In the new one, no cut drops a link that they would have tagged.
 */
record TaggingHold(String id, List<Backup.Tagging> taggings) {
  private static final String PREFIX = "taggings-of-";
  private static final int MAX_ID_CHARS = 128;

  /**
   * The id differs for each backup, since a later one may carry this hold as any other. It must be
   * one that an admin can lift, though a backup's id may be longer and have a tilde.
   */
  static TaggingHold of(String backup, Backup point) {
    String id = idFor(backup);
    for (int generation = 2;
        !point.unfinishedTaggings().isEmpty() && point.holds().containsKey(id);
        generation++) {
      id = idFor(backup + "-" + generation);
    }
    return new TaggingHold(id, point.unfinishedTaggings());
  }

  private static String idFor(String backup) {
    int excess = Math.max(0, PREFIX.length() + backup.length() - MAX_ID_CHARS);
    return PREFIX + backup.substring(excess).replace('~', '-');
  }

  /** Returns false if there is no room for it. */
  boolean set(RestoreTarget cluster, Consumer<String> notes) {
    if (taggings.isEmpty()) {
      return true;
    }
    for (Backup.Tagging tagging : taggings) {
      notes.accept(
          "The backup lacks the tag %s of the tagging %s, which had failed or not ended. It was ordered at %s, where %s."
              .formatted(
                  tagging.tag(),
                  tagging.id(),
                  Instant.ofEpochMilli(tagging.nowMillis()),
                  tagging.where()));
    }
    boolean isSet =
        cluster.holds().holds().containsKey(id)
            || trySet(cluster, keep())
            || trySet(cluster, "true");
    notes.accept(
        isSet
            ? "The hold " + id + " keeps those links. Order each tagging again, and then lift it."
            : "There is no room for a hold on those links: order each tagging again before any cut.");
    return isSet;
  }

  /**
   * A tagging that reads an earlier one's tag adds only links that the earlier one matches. In a
   * hold, {@code now} would be the time of each cut. A predicate may end in a comment.
   */
  private String keep() {
    return taggings.stream().map(Backup.Tagging::where).anyMatch(PredicateText::usesNow)
        ? "true"
        : taggings.stream()
            .map(Backup.Tagging::where)
            .map(where -> "(" + where + (where.contains("//") ? "\n)" : ")"))
            .collect(joining(" || "));
  }

  private boolean trySet(RestoreTarget cluster, String keep) {
    try {
      cluster.setHold(id, keep);
      return true;
    } catch (Refusal refusal) {
      if (!List.of(Code.INVALID_PREDICATE, Code.INVALID_REQUEST, Code.TOO_LARGE, Code.CONFLICT)
          .contains(refusal.code())) {
        throw refusal;
      }
      return false;
    }
  }
}
