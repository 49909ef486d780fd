package io.ringstream.ingest.format;

import io.ringstream.api.Receipt.Problem;
import io.ringstream.ingest.format.field.SkipReason;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What one format made of an event that another may fit better. Its links are kept at once. Its
 * skips and faults count only if the trial is accepted.
 */
final class Trial {
  /** A format gives these reasons only for a record whose kind it has understood. */
  private static final Set<SkipReason> UNDERSTOOD =
      EnumSet.of(
          SkipReason.FAILED_LOGON,
          SkipReason.BLOCKED,
          SkipReason.SAME_ENTITY,
          SkipReason.DNS_ANSWER);

  final List<SkipReason> skips = new ArrayList<>();
  final List<Problem> faults = new ArrayList<>();
  boolean gaveLinks;

  static Trial unreadable(String detail) {
    var trial = new Trial();
    trial.faults.add(new Problem(1, detail));
    return trial;
  }

  boolean provesFormat() {
    return gaveLinks || skips.stream().anyMatch(UNDERSTOOD::contains);
  }
}
