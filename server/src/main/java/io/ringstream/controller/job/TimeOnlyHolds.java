package io.ringstream.controller.job;

import io.ringstream.api.PredicateText;
import io.ringstream.metadata.ClusterMetadata;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the retention holds that earlier releases offered. They test only the time that a sensor
 * stated, so they do not keep a new link from a sensor whose clock is slow.
 */
public final class TimeOnlyHolds {
  private static final Pattern RETENTION = Pattern.compile("\\btime(?=\\s*>=?\\s*now\\s*-)");
  private static final Pattern ARRIVAL = Pattern.compile("\\breceived\\s*[<>]|[<>]=?\\s*received");

  private TimeOnlyHolds() {}

  /** A sentence for each, which says how to set it again. */
  public static List<String> in(ClusterMetadata metadata) {
    return metadata.retention().holds().entrySet().stream()
        .filter(hold -> testsOnlyTime(hold.getValue().keep()))
        .map(hold -> advice(hold.getKey()))
        .toList();
  }

  private static boolean testsOnlyTime(String keep) {
    return RETENTION.matcher(keep).find() && !PredicateText.hasInCode(ARRIVAL, keep);
  }

  /** What such a hold keeps besides: the same links by their arrival. */
  public static Optional<String> byArrival(String keep) {
    return Optional.of(keep)
        .filter(TimeOnlyHolds::testsOnlyTime)
        .map(it -> RETENTION.matcher(it).replaceAll("received"));
  }

  /** A hold that keeps all that this one does, and by arrival what it keeps only by time. */
  public static String alsoByArrival(String keep) {
    // A comment would swallow the closing bracket.
    String closed = keep.contains("//") ? keep + "\n" : keep;
    return testsOnlyTime(keep)
        ? "(%s) || (%s)".formatted(closed, RETENTION.matcher(closed).replaceAll("received"))
        : keep;
  }

  private static String advice(String id) {
    return "The hold %s tests only time, so a cut can drop a link that has just arrived from a sensor with a slow clock. Set it again with \"ringstream hold set %1$s --newer-than AGE\" and its other options. If only time is to count, write the test as now - duration(...) <= time."
        .formatted(id);
  }
}
