package io.ringstream.harness.flood;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Works out from the batches' watermarks what every answer must have been. */
final class FloodJudge {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int EVERY_SITE = -1;
  private static final long[] NONE = {};

  private final Sites sites;
  private final BatchLog log;
  private final List<Cut> cuts;
  private final Map<Tally, long[]> saved = new HashMap<>();
  private final Map<Tally, long[]> dropped = new HashMap<>();

  /** A cut that is done. */
  record Cut(Drop drop, long scope, long watermark) {}

  /** One of a batch's new names. */
  record Name(int batch, int index) {}

  /** An answer about a name. */
  sealed interface Claim {
    Name name();

    /** The highest watermark that this generator had seen before it asked. */
    long freshAt();

    long watermark();
  }

  record Size(Name name, long freshAt, long watermark, long size) implements Claim {}

  /** The size of a name's group in a view that lacks its site. */
  record Outside(Name name, long freshAt, long watermark, long size) implements Claim {}

  record Connected(Name name, long freshAt, long watermark, int site, boolean connected)
      implements Claim {}

  /** Batches that add the same to the groups, and so need only be counted. */
  private record Tally(int site, BatchKind kind) {
    static Tally of(int site, BatchKind kind) {
      return new Tally(kind == BatchKind.MIXED ? EVERY_SITE : site, kind);
    }
  }

  FloodJudge(Sites sites, BatchLog log, List<Cut> cuts) {
    this.sites = sites;
    this.log = log;
    this.cuts = cuts;
    var batches = new HashMap<Tally, IntStream.Builder>();
    for (int batch = 0; batch < log.size(); batch++) {
      Tally tally = Tally.of(sites.siteOf(batch), log.kinds().get(batch));
      batches.computeIfAbsent(tally, _ -> IntStream.builder()).add(batch);
    }
    batches.forEach(
        (tally, builder) -> {
          int[] all = builder.build().toArray();
          saved.put(tally, sorted(IntStream.of(all).mapToLong(batch -> log.watermarks()[batch])));
          dropped.put(tally, sorted(IntStream.of(all).mapToLong(this::droppedAt)));
        });
  }

  boolean isRight(Claim claim) {
    long watermark = claim.watermark();
    int batch = claim.name().batch();
    int site = sites.siteOf(batch, log.kinds().get(batch), claim.name().index());
    boolean exists = log.watermarks()[batch] <= watermark && watermark < droppedAt(batch);
    return watermark >= claim.freshAt()
        && switch (claim) {
          case Size size -> size.size() == (exists ? sizeOfGroup(site, watermark) : 0);
          case Outside outside -> outside.size() == 0;
          case Connected pair ->
              pair.connected() == (exists && sitesOfGroup(site, watermark).contains(pair.site()));
        };
  }

  /** The size of the group of the site's gateway. */
  long sizeOfGroup(int site, long watermark) {
    List<Integer> joined = sitesOfGroup(site, watermark);
    long pairs =
        joined.stream()
            .filter(each -> has(each, BatchKind.SECOND_WEEK, watermark))
            .map(each -> each / Sites.SITES_OF_A_PAIR)
            .distinct()
            .count();
    return joined.stream().mapToLong(each -> sizeOfSite(each, watermark)).sum()
        + pairs
        + (reachesRegion(site, watermark) ? 1 : 0);
  }

  private List<Integer> sitesOfGroup(int site, long watermark) {
    int first = site - site % Sites.SITES_OF_A_REGION;
    return reachesRegion(site, watermark)
        ? IntStream.range(first, first + Sites.SITES_OF_A_REGION)
            .filter(other -> reachesRegion(other, watermark))
            .boxed()
            .toList()
        : sitesOfPair(site, watermark);
  }

  private boolean reachesRegion(int site, long watermark) {
    return sitesOfPair(site, watermark).stream()
        .anyMatch(each -> has(each, BatchKind.FIRST_WEEK, watermark));
  }

  private List<Integer> sitesOfPair(int site, long watermark) {
    List<Integer> both = List.of(site, site ^ 1);
    return both.stream().allMatch(each -> has(each, BatchKind.SECOND_WEEK, watermark))
        ? both
        : List.of(site);
  }

  private long sizeOfSite(int site, long watermark) {
    long own = 0;
    for (BatchKind kind : BatchKind.values()) {
      own += kind == BatchKind.MIXED ? 0 : count(site, kind, watermark) * kind.newNames();
    }
    long aroundGateway =
        count(site, BatchKind.MIXED, watermark) + (own == 0 ? 0 : own + Sites.HOSTS);
    return aroundGateway == 0 ? 0 : aroundGateway + 1;
  }

  private boolean has(int site, BatchKind kind, long watermark) {
    return count(site, kind, watermark) > 0;
  }

  private long count(int site, BatchKind kind, long watermark) {
    Tally tally = Tally.of(site, kind);
    return (long) countUpTo(saved.getOrDefault(tally, NONE), watermark)
        - countUpTo(dropped.getOrDefault(tally, NONE), watermark);
  }

  private long droppedAt(int batch) {
    return cuts.stream()
        .filter(cut -> cut.drop().covers(sites.siteOf(batch), log.kinds().get(batch)))
        .filter(cut -> log.watermarks()[batch] <= cut.scope())
        .mapToLong(Cut::watermark)
        .min()
        .orElse(NEVER);
  }

  private static long[] sorted(LongStream watermarks) {
    return watermarks.sorted().toArray();
  }

  private static int countUpTo(long[] sorted, long watermark) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] <= watermark) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
