package io.ringstream.ring;

import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Chooses the copy of a shard that a head asks for links. A round of the ring takes as long as its
 * slowest request, so above all it must not ask, round after round, a node that never replies.
 */
final class Sources {
  /** So many links are a backlog, which any copy has had time to store. */
  static final long BACKLOG_LINKS = 16_384;

  static final long SHARE_LINKS = 2_000_000;
  static final long SHUN_MILLIS = 10_000;

  /** A copy that merely lacks the links says so much sooner. */
  private static final long SILENCE_MILLIS = 1_000;

  private final Briefing briefing;
  private final LongSupplier clock;
  private final int[] refusals;
  private final Map<Integer, Long> silentAtMillis = new HashMap<>();

  /** Whom to ask, and for the links up to which position. */
  record Source(int node, long to) {}

  Sources(Briefing briefing, LongSupplier clock, int shards) {
    this.briefing = briefing;
    this.clock = clock;
    this.refusals = new int[shards];
  }

  /**
   * The leader is the first to have new links, and failing that the copies take turns. But a head
   * would hold up a whole cut if it read history too, so two other copies share its part. One alone
   * would have twice its share, and is not asked to.
   */
  Source choose(int shard, int leader, long from, long to) {
    Plan plan = briefing.plan();
    List<Integer> copies = plan.slowLast(inOrderOfHope(plan.placement(shard).holders(), leader));
    List<Integer> idle =
        copies.stream()
            .filter(
                node ->
                    briefing.ready().contains(node) && !plan.isSlow(node) && !isHead(plan, node))
            .toList();
    if (to - from < BACKLOG_LINKS
        || refusals[shard] > 0
        || idle.size() < 2
        || idle.contains(leader)) {
      return new Source(copies.get(refusals[shard] % copies.size()), to);
    }
    long share = from / SHARE_LINKS;
    return new Source(
        idle.get((int) (share % idle.size())), Math.min(to, (share + 1) * SHARE_LINKS));
  }

  /** Notes that a request brought no links, and returns how many of that shard's were refused. */
  int failed(int shard, int node, long askedMillis) {
    if (clock.getAsLong() - askedMillis < SILENCE_MILLIS) {
      return refusals[shard]++;
    }
    silentAtMillis.put(node, clock.getAsLong());
    return refusals[shard];
  }

  /** The next watermark's links are asked of the leaders again. */
  void forgetRefusals() {
    Arrays.fill(refusals, 0);
  }

  /** Without those that have lately been silent, unless that leaves none. */
  private List<Integer> inOrderOfHope(List<Integer> holders, int leader) {
    silentAtMillis.values().removeIf(at -> clock.getAsLong() - at >= SHUN_MILLIS);
    boolean allSilent = silentAtMillis.keySet().containsAll(holders);
    return holders.stream()
        .filter(node -> allSilent || !silentAtMillis.containsKey(node))
        .sorted(
            Comparator.<Integer, Boolean>comparing(node -> node != leader)
                .thenComparing(node -> !briefing.ready().contains(node)))
        .toList();
  }

  private static boolean isHead(Plan plan, int node) {
    return plan.generations().stream().anyMatch(ring -> ring.head() == node);
  }
}
