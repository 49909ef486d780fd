package io.ringstream.job;

import io.ringstream.api.Policy;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.shard.protocol.Arrivals;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Works out what an aging policy cuts. A link goes only if it is past the retention, nothing spares
 * it, and its sender has a whole quota of links that arrived later. The planner is told of no disk,
 * and judges each sender by that sender's links alone.
 */
record AgingPlanner(Policy.Aging aging, Instant now, ClockJumps jumps) {
  /** A sender is well over its quota with this many times as many links. */
  private static final double WELL_OVER = 1.25;

  /** A cut builds the forest anew, so an early one must take this share of some quota. */
  private static final double WORTH_AN_EARLY_CUT = 0.05;

  private static final String OR = " || ";

  /**
   * Where one sender stands.
   *
   * @param borderSecond a whole quota of its links has arrived since then, if any are to go
   * @param going its links from before the border that nothing keeps
   * @param kept its links that the retention, a hold or a tag keeps, whatever the quota is
   */
  record Standing(String sender, long quota, long borderSecond, long going, long kept) {
    /** No cut can bring it near its quota. */
    boolean isWellOver() {
      return kept > WELL_OVER * quota;
    }

    /** It is as far over until the next cut. */
    boolean isWellOverUntilCut() {
      return quota + going > WELL_OVER * quota;
    }

    boolean isWorthAnEarlyCut() {
      return going >= WORTH_AN_EARLY_CUT * quota;
    }

    private String predicate() {
      return "sender == %s && received < timestamp(\"%s\")"
          .formatted(quoted(sender), Instant.ofEpochSecond(borderSecond));
    }
  }

  /**
   * @param isWhole false if the predicate had no room for some senders, which another cut must trim
   */
  record Cut(String drop, boolean isWhole) {}

  /** The predicate of the links that are past the retention. */
  String oldEnough() {
    return aging.minAgeSeconds() == 0
        ? "true"
        : "time < timestamp(\"%s\") && received < timestamp(\"%1$s\")".formatted(retentionStart());
  }

  /** A link's arrival is rounded down to the second, so this is too. */
  Instant retentionStart() {
    return jumps
        .reachingBackTo(now.minusSeconds(aging.minAgeSeconds()))
        .truncatedTo(ChronoUnit.SECONDS);
  }

  static String unspared(Policy.Aging aging) {
    return aging.exceptTags().isEmpty()
        ? "true"
        : aging.exceptTags().stream()
            .map(tag -> "!(" + quoted(tag) + " in tags)")
            .collect(Collectors.joining(" && "));
  }

  static String quoted(String text) {
    return "\"" + text.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  List<Standing> standings(SenderCensus census) {
    return census.senders().stream().map(sender -> standing(sender, census)).toList();
  }

  List<String> wellOver(SenderCensus census) {
    return standings(census).stream().filter(Standing::isWellOver).map(Standing::sender).toList();
  }

  private Standing standing(String sender, SenderCensus census) {
    long quota = aging.quotaOf(sender);
    long borderSecond = retentionStart().getEpochSecond();
    long sinceBorder = 0;
    long kept = 0;
    long going = 0;
    for (Arrivals period : census.latestFirst(sender)) {
      kept += period.links() - period.droppable();
      if (sinceBorder < quota) {
        sinceBorder += period.links();
        borderSecond = period.fromSecond();
      } else {
        going += period.droppable();
      }
    }
    return new Standing(sender, quota, borderSecond, going, kept);
  }

  /** The cut for those senders, of which at least one must have links that are to go. */
  Cut cut(List<Standing> standings) {
    List<String> trims =
        standings.stream()
            .filter(it -> it.going() > 0)
            .sorted(Comparator.comparingLong(Standing::going).reversed())
            .map(Standing::predicate)
            .toList();
    String mayGo = oldEnough() + " && " + unspared(aging) + " && ";
    int room = PredicateCompiler.MAX_CHARS - mayGo.length();
    var fitting = new ArrayList<String>();
    for (String trim : trims) {
      room -= trim.length() + OR.length();
      if (room >= 0) {
        fitting.add(trim);
      }
    }
    return new Cut(mayGo + "(" + String.join(OR, fitting) + ")", room >= 0);
  }
}
