package io.ringstream.job;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.JobRecord;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.shard.protocol.SenderLinks;
import io.ringstream.shard.protocol.SenderLinks.LinkAge;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Works out what an aging policy should cut. It finds the cap on each sender's links that would
 * leave the share {@code keep}, and trims the senders that are above it. What one of them cannot
 * give up is never taken from another, and after a flood only its senders are trimmed. The cap
 * comes from exact counts; a sample only places the cut within a sender that is above it. The
 * planner has no side effects.
 *
 * @param earlier the policy's last cuts
 * @param linksSaved all links that were ever saved
 */
record AgingPlanner(
    Policy.Aging aging, Instant now, ClockJumps jumps, List<JobRecord> earlier, long linksSaved) {
  /**
   * Aging waits for this share of new links, or a fill that links did not cause would make it
   * delete them all.
   */
  private static final double MIN_GROWTH = 0.1;

  /**
   * Aging submits no cut that drops less than this share of what it should. Such a cut would delete
   * evidence and rebuild the forest, and free next to nothing.
   */
  private static final double MIN_YIELD = 0.1;

  /** A cut that dropped less than this share of what it should is continued as links grow older. */
  private static final double FULL_YIELD = 0.8;

  /** A cut fails if it drops this share of all links more than was planned. */
  private static final double MAX_ERROR = 0.1;

  private static final String OR = " || ";

  record Cut(String drop, long maxDropped) {}

  /** Whether another cut is in order: the store has grown since the last, or that fell short. */
  boolean mayFollow() {
    List<JobRecord.Done> recent = cutsWithoutGrowthSince();
    long before = linksBefore(recent);
    return recent.isEmpty()
        || (recent.getLast().dropped() > 0
            && before - recent.getLast().kept() < FULL_YIELD * (1 - aging.keep()) * before);
  }

  /** The predicate of the links that are past the retention. */
  String oldEnough() {
    return aging.minAgeSeconds() == 0
        ? "true"
        : "time < timestamp(\"%s\") && received < timestamp(\"%1$s\")"
            .formatted(retentionStart(now));
  }

  private Predicate<LinkAge> isPastRetention() {
    long limit = aging.minAgeSeconds() == 0 ? Long.MAX_VALUE : retentionStart(now).toEpochMilli();
    return age -> age.timeMillis() < limit && age.receivedMillis() < limit;
  }

  /** A link's arrival is rounded down to the second, so this is too. */
  private Instant retentionStart(Instant at) {
    return jumps
        .reachingBackTo(at.minusSeconds(aging.minAgeSeconds()))
        .truncatedTo(ChronoUnit.SECONDS);
  }

  static String unspared(Policy.Aging aging) {
    List<String> tags = Objects.requireNonNullElse(aging.exceptTags(), List.of());
    return tags.isEmpty()
        ? "true"
        : tags.stream()
            .map(tag -> "!(" + quoted(tag) + " in tags)")
            .collect(Collectors.joining(" && "));
  }

  static String quoted(String text) {
    return "\"" + text.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  /**
   * The cut to order, unless nothing is stored.
   *
   * @throws Refusal if it must delete nothing
   */
  Optional<Cut> plan(List<SenderLinks> senders) {
    long links = senders.stream().mapToLong(SenderLinks::links).sum();
    if (links == 0) {
      return Optional.empty();
    }
    // A cut that continues another keeps its aim. A share of what is left would lower the cap each
    // time, so that the other senders would pay for the one that could not be trimmed.
    long base = Math.max(links, linksBefore(cutsWithoutGrowthSince()));
    long cap = cap(senders, aging.keep() * base);
    List<SenderLinks> largestFirst =
        senders.stream()
            .sorted(
                Comparator.comparingLong(SenderLinks::links)
                    .reversed()
                    .thenComparing(SenderLinks::sender))
            .toList();
    var period = new ArrivalPeriod(senders, intactSinceMillis());
    Collection<String> floods =
        period.floods().isEmpty() ? period.openingFloods() : period.floods();
    List<SenderLinks> liable =
        largestFirst.stream()
            .filter(sender -> floods.isEmpty() || floods.contains(sender.sender()))
            .toList();
    List<SenderTrim> trims = trimsTo(cap, liable, period);
    double least = MIN_YIELD * (1 - aging.keep()) * links;
    if (sum(trims) < least
        && liable.size() < senders.size()
        && period.floodsEndedBefore(retentionStart(now).toEpochMilli())) {
      // Waiting would gain nothing. The others keep as many links as if there had been no flood.
      List<SenderLinks> others =
          largestFirst.stream().filter(sender -> !floods.contains(sender.sender())).toList();
      trims.addAll(trimsTo(Math.max(cap, cap(others, aging.keep() * base)), others, period));
    }
    if (sum(trims) < least) {
      throw tooLittleToDrop(sum(trims), links, liable.getFirst(), cap, period);
    }
    return Optional.of(cutOf(trims, links));
  }

  private List<SenderTrim> trimsTo(long cap, List<SenderLinks> senders, ArrivalPeriod period) {
    var trims = new ArrayList<SenderTrim>();
    for (SenderLinks sender : senders) {
      long surplus = Math.min(sender.links() - cap, period.mostToTakeFrom(sender));
      SenderTrim.of(sender, surplus, isPastRetention()).ifPresent(trims::add);
    }
    return trims;
  }

  /** No cut before those with the present aim has dropped a link that arrived since then. */
  private long intactSinceMillis() {
    List<JobRecord.Done> recent = cutsWithoutGrowthSince();
    return earlier.stream()
        .filter(cut -> cut.state() instanceof JobRecord.Done done && !recent.contains(done))
        .mapToLong(
            cut -> retentionStart(Instant.ofEpochMilli(cut.spec().atMillis())).toEpochMilli())
        .filter(millis -> millis <= now.toEpochMilli())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** The number of links to which every sender must be limited for {@code toKeep} to be left. */
  private static long cap(List<SenderLinks> senders, double toKeep) {
    long[] sizes = senders.stream().mapToLong(SenderLinks::links).sorted().toArray();
    double left = toKeep;
    int whole = 0;
    while (whole < sizes.length - 1 && sizes[whole] < left / (sizes.length - whole)) {
      left -= sizes[whole++];
    }
    return (long) Math.ceil(left / (sizes.length - whole));
  }

  /** The senders for which one predicate has no room are left to the next cut. */
  private Cut cutOf(List<SenderTrim> trims, long links) {
    // The retention is part of the cut, so no sample or trigger can evade it.
    String mayGo = oldEnough() + " && " + unspared(aging) + " && ";
    int room = PredicateCompiler.MAX_CHARS - mayGo.length();
    var fitting = new ArrayList<SenderTrim>();
    for (SenderTrim trim : trims) {
      room -= trim.predicate().length() + OR.length();
      if (room >= 0) {
        fitting.add(trim);
      }
    }
    double most = Math.min(sum(fitting) + MAX_ERROR * links, (1 - aging.keep() / 2) * links);
    return new Cut(
        fitting.stream()
            .map(SenderTrim::predicate)
            .collect(Collectors.joining(OR, mayGo + "(", ")")),
        (long) Math.ceil(most));
  }

  /**
   * The done cuts since which too few links have come for a new aim. That number is less than the
   * cut dropped, or each turn would leave the disks fuller.
   */
  private List<JobRecord.Done> cutsWithoutGrowthSince() {
    var recent = new ArrayList<JobRecord.Done>();
    for (JobRecord cut : earlier) {
      if (cut.state() instanceof JobRecord.Done done
          && linksSaved - LongStream.of(cut.positions()).sum()
              <= Math.min(MIN_GROWTH * done.kept(), done.dropped() / 2.0)) {
        recent.add(done);
      }
    }
    return recent;
  }

  private static long linksBefore(List<JobRecord.Done> cuts) {
    return cuts.stream().mapToLong(cut -> cut.dropped() + cut.kept()).max().orElse(0);
  }

  private static long sum(List<SenderTrim> trims) {
    return trims.stream().mapToLong(SenderTrim::links).sum();
  }

  private Refusal tooLittleToDrop(
      long droppable, long links, SenderLinks largest, long cap, ArrivalPeriod period) {
    boolean isFlood = !period.floods().isEmpty() || !period.openingFloods().isEmpty();
    String reason;
    if (largest.links() - cap < MIN_YIELD * (1 - aging.keep()) * links) {
      reason = "which is hardly more than its share of what is to stay, if at all";
    } else if (period.mostToTakeFrom(largest) < largest.links() - cap) {
      reason = "and has sent few since the last cut, while others have quickly filled the disks";
    } else if (largest.droppable() > largest.links() - cap) {
      reason = "and too many of its oldest have the same time and arrived in the same second";
    } else {
      reason =
          String.format(
              Locale.ROOT,
              "of which %,d are past the retention (min_age_seconds is %d) and not spared",
              largest.droppable(),
              aging.minAgeSeconds());
    }
    return new Refusal(
        Code.CONFLICT,
        String.format(
            Locale.ROOT,
            "A disk is too full, but only about %,d of %,d links may go. %s, %s, has %,d links, %s. Cut links by hand, add space, or change the policy.",
            droppable,
            links,
            isFlood
                ? "Other senders lose nothing for what may be a flood. Its largest sender"
                : "The largest sender",
            quoted(largest.sender()),
            largest.links(),
            reason));
  }
}
