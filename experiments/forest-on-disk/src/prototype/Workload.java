package prototype;

import java.util.SplittableRandom;

/**
 * A stream of links between numbered entities. A batch is a pure function of its index, so every
 * node can generate its own part and the oracle can generate all of it again.
 *
 * <ul>
 *   <li>{@code desk}: a batch comes from one of 2,000 sites of very unequal size. Most links repeat
 *       a host's habit, and one in twenty brings a new name.
 *   <li>{@code scan}: the same, but nine links in ten bring a new name.
 *   <li>{@code sprawl}: a batch mixes all sites. One link in ten brings a new name, and four in ten
 *       return to a uniformly chosen earlier one, which defeats caches.
 *   <li>{@code chains}: paths of a million entities, whose links arrive in random order within
 *       windows of four million. Most joins are between two sets that already exist.
 * </ul>
 */
record Workload(String name, long links) {
  static final int BATCH = 1_000;
  private static final int SITES = 2_000;
  private static final int SPRAWL_HOSTS = 1_024;
  private static final int HOST = 0;
  private static final int OUTSIDE = 3;
  private static final int CHAIN_BITS = 20;
  private static final int SHUFFLE_BITS = 22;

  Workload(Options options) {
    this(options.text("workload"), options.number("links"));
  }

  int batches() {
    return (int) (links / BATCH);
  }

  /** Returns the source and the destination of each link in turn. */
  long[] batch(int index) {
    var random = new SplittableRandom(mix(index));
    long[] ends = new long[2 * BATCH];
    int batchSite = skewed(random, SITES);
    for (int i = 0; i < BATCH; i++) {
      long serial = (long) index * BATCH + i;
      if (name.equals("chains")) {
        long place = shuffle(serial);
        ends[2 * i] = place + (place >> CHAIN_BITS);
        ends[2 * i + 1] = ends[2 * i] + 1;
        continue;
      }
      boolean sprawl = name.equals("sprawl");
      int site = sprawl ? random.nextInt(SITES) : batchSite;
      int host = skewed(random, sprawl ? SPRAWL_HOSTS : hostsPerSite());
      ends[2 * i] = entity(HOST, site, host);
      ends[2 * i + 1] =
          switch (name) {
            case "desk" -> deskPartner(random, site, host, serial);
            case "scan" ->
                random.nextInt(10) > 0
                    ? entity(OUTSIDE, site, serial)
                    : deskPartner(random, site, host, serial);
            case "sprawl" -> sprawlPartner(random, site, serial);
            default -> throw new IllegalArgumentException("Unknown workload: " + name);
          };
    }
    return ends;
  }

  /** Spreads the bits of a number evenly (Stafford's variant 13). */
  static long mix(long value) {
    long z = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
    return z ^ z >>> 31;
  }

  private long deskPartner(SplittableRandom random, int site, int host, long serial) {
    if (random.nextInt(batches()) == 0) {
      return entity(HOST, random.nextInt(SITES), 0);
    }
    if (random.nextInt(20) == 0) {
      return entity(OUTSIDE, site, serial);
    }
    int habit = skewed(random, 32);
    var ofHabit = new SplittableRandom(entity(HOST, site, 32L * host + habit));
    return entity(habit % 3, site, skewed(ofHabit, 4 * hostsPerSite()));
  }

  private long sprawlPartner(SplittableRandom random, int site, long serial) {
    if (random.nextInt(batches()) == 0) {
      return entity(HOST, random.nextInt(SITES), 0);
    }
    long newest = serial / (10L * SITES) + 1;
    int tenth = random.nextInt(10);
    return tenth < 5
        ? entity(OUTSIDE, site, tenth == 0 ? newest : random.nextLong(newest))
        : entity(1 + tenth % 2, site, skewed(random, SPRAWL_HOSTS));
  }

  private int hostsPerSite() {
    return Math.clamp(links / 100_000, 16, 8_192);
  }

  /** A permutation of each window: multiplying by an odd number and folding are both invertible. */
  private static long shuffle(long serial) {
    long mask = (1L << SHUFFLE_BITS) - 1;
    long place = serial & mask;
    for (int round = 0; round < 3; round++) {
      place = (place * 0x9e3779b1L + 1) & mask;
      place ^= place >>> SHUFFLE_BITS / 2;
    }
    return serial & ~mask | place;
  }

  private static long entity(int kind, int site, long number) {
    return (number * SITES + site) * 4 + kind;
  }

  /** Returns n below the bound with a probability near 1 / (n + 1). */
  private static int skewed(SplittableRandom random, int bound) {
    return Math.min(bound, (int) Math.exp(random.nextDouble() * Math.log(bound + 1))) - 1;
  }
}
