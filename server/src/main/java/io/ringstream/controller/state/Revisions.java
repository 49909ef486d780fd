package io.ringstream.controller.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The last accepted change of each subject that was changed recently. All accepted changes are
 * numbered in one sequence, and a revision is a point in that sequence. The controller replicates
 * this table, so a revision outlasts an election and a restart.
 *
 * @param newest the number of the last change to any subject
 * @param forgotten the highest number of a change that has left the table
 * @param latest by subject, oldest first
 */
public record Revisions(long newest, long forgotten, Map<String, Latest> latest) {
  public static final Revisions EMPTY = new Revisions(0, 0, Map.of());
  public static final int MAX_SUBJECTS = 10_000;

  /** A revision can be used for at least this many changes to other subjects. */
  public static final int MIN_LIFE_CHANGES = MAX_SUBJECTS / 2;

  /** An accepted change, as a log entry holds it. */
  public record Accepted(String subject, long changeId) {}

  /** A subject's last change. */
  public record Latest(long number, long changeId) {}

  /**
   * The revision to give a client. Any point from the subject's last change on is a true one. This
   * leaves out the older half of the table, which may be forgotten before the client uses it.
   */
  public long of(String subject) {
    Latest last = latest.get(subject);
    return Math.max(last == null ? 0 : last.number(), newest - newest % MIN_LIFE_CHANGES);
  }

  Revisions with(List<Accepted> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    var next = new LinkedHashMap<>(latest);
    long number = newest;
    long dropped = forgotten;
    for (Accepted change : changes) {
      next.putLast(change.subject(), new Latest(++number, change.changeId()));
      if (next.size() > MAX_SUBJECTS) {
        dropped = next.pollFirstEntry().getValue().number();
      }
    }
    return new Revisions(number, dropped, next);
  }
}
