package io.ringstream.job;

import io.ringstream.shard.protocol.SenderLinks;
import io.ringstream.shard.protocol.SenderLinks.Arrival;
import io.ringstream.shard.protocol.SenderLinks.LinkAge;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The oldest links of one sender, as a part of aging's cut.
 *
 * @param predicate picks them from among the links that aging may drop
 * @param links about how many they are
 */
record SenderTrim(String predicate, long links) {
  /**
   * Picks at most about {@code surplus} links. Links with the same time and the same arrival cannot
   * be ordered by age, so they all stay if not all of them may go.
   *
   * @param surplus how many links would go if none were spared
   */
  static Optional<SenderTrim> of(
      SenderLinks sender, long surplus, Predicate<LinkAge> isPastRetention) {
    long excess = surplus - sparedAmongOldest(sender, surplus, isPastRetention);
    if (excess <= 0 || sender.droppable() == 0) {
      return Optional.empty();
    }
    String isSender = "sender == " + AgingPlanner.quoted(sender.sender());
    if (sender.droppable() <= excess) {
      return Optional.of(new SenderTrim(isSender, sender.droppable()));
    }
    List<LinkAge> ages = sender.sample().stream().sorted(LinkAge.OLDEST_FIRST).toList();
    int wanted = (int) ((double) excess * ages.size() / sender.droppable());
    int going = wanted == 0 ? 0 : ages.indexOf(ages.get(wanted));
    if (going == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new SenderTrim(
            isSender + " && " + upTo(ages.get(going - 1), ages.get(going)),
            Math.round((double) going / ages.size() * sender.droppable())));
  }

  /** No newer link goes in place of a spared one, or a protective tag would delete links. */
  private static long sparedAmongOldest(
      SenderLinks sender, long links, Predicate<LinkAge> isPastRetention) {
    if (links <= 0 || sender.arrivals().isEmpty()) {
      return 0;
    }
    double drawn = (double) sender.arrivals().size() / sender.links();
    long spared =
        sender.arrivals().stream()
            .filter(link -> isPastRetention.test(link.age()))
            .sorted(Comparator.comparing(Arrival::age, LinkAge.OLDEST_FIRST))
            .limit((long) Math.ceil(links * drawn))
            .filter(link -> !link.droppable())
            .count();
    return Math.round(spared / drawn);
  }

  private static String upTo(LinkAge lastToGo, LinkAge firstToStay) {
    Instant time = Instant.ofEpochMilli(lastToGo.timeMillis());
    return lastToGo.timeMillis() < firstToStay.timeMillis()
        ? "time <= timestamp(\"%s\")".formatted(time)
        : "(time < timestamp(\"%1$s\") || time == timestamp(\"%1$s\") && received <= timestamp(\"%2$s\"))"
            .formatted(time, Instant.ofEpochMilli(lastToGo.receivedMillis()));
  }
}
