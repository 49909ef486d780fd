package io.ringstream.home;

import io.ringstream.api.Link;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.BundleBuilder;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the claims and binds of a link cost its feeder and its homes, with and without standbys. The
 * letters are those for 60 nodes, but no network carries them. See journal/standby-homes.md.
 */
final class StandbyBenchmark {
  private static final int NODES = 60;
  private static final int WINDOW_LINKS = 4_000;
  private static final int WINDOWS = 125;
  private static final RingEpochId EPOCH = new RingEpochId(1, 1);

  private StandbyBenchmark() {}

  public static void main(String[] args) {
    List<Bundle> scan = windows(link -> "attacker-" + link / 32);
    List<Bundle> pairs = windows(link -> "source-" + link);
    for (int run = 0; run < 8; run++) {
      for (boolean standsBy : List.of(false, true)) {
        measure("scan", scan, standsBy);
        measure("pairs", pairs, standsBy);
      }
    }
  }

  private static List<Bundle> windows(IntFunction<String> source) {
    var rows = new BitSet();
    rows.set(0, WINDOW_LINKS);
    return IntStream.range(0, WINDOWS)
        .mapToObj(
            window -> {
              int from = window * WINDOW_LINKS;
              Chunk chunk =
                  Chunks.of(
                      IntStream.range(from, from + WINDOW_LINKS)
                          .mapToObj(
                              i ->
                                  new Link(
                                      source.apply(i), "host-" + i, Instant.EPOCH, "", List.of()))
                          .toList());
              var bundler =
                  new BundleBuilder(2 * WINDOW_LINKS)
                      .begin(TestMetadata.laidOut(1, 0).key(), from, WINDOW_LINKS);
              bundler.add(chunk, rows, LongStream.range(from, from + WINDOW_LINKS).toArray());
              return bundler.bundle();
            })
        .toList();
  }

  private static void measure(String name, List<Bundle> windows, boolean standsBy) {
    var router =
        new HomeRouter(
            new HomeRoutes(
                IntStream.range(0, 2 * NODES).map(i -> i % NODES).toArray(),
                IntStream.range(0, 2 * NODES)
                    .map(i -> standsBy ? Math.floorMod(i + (i < NODES ? 1 : -1), NODES) : -1)
                    .toArray()));
    Home home = emptyHome();
    Home standby = emptyHome();
    long bytes = 0;
    try (var cache = new FeederCache(1 << 20)) {
      long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (Bundle links : windows) {
        var window = new Window(links, new WindowSets(cache.sets, 0, links.labels()));
        bytes += exchange(window, new WindowClaims(window, cache, router), home, standby);
      }
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
      double links = WINDOWS * WINDOW_LINKS;
      System.out.printf(
          "%-5s standbys=%-5s %5.0f ns and %5.1f bytes a link%n",
          name, standsBy, nanos / links, bytes / links);
    }
    home.memtable.close();
    standby.memtable.close();
  }

  /** Returns the bytes of all letters and replies. */
  private static long exchange(Window window, WindowClaims claims, Home home, Home standby) {
    long bytes = 0;
    for (int node = 0; node < NODES; node++) {
      byte[] names = claims.claims(node);
      HomeMessages.NameStates reply = home.claim(new ClaimNames(EPOCH, 0, 1, names, null));
      claims.acceptClaimed(node, reply);
      bytes += names.length + reply.states().length;
    }
    window.place(false);
    for (int node = 0; node < NODES; node++) {
      bytes += bind(home, claims.takeBinds(node), null);
    }
    for (int node = 0; node < NODES; node++) {
      bytes += bind(standby, new byte[0], claims.takeStandbyBinds(node, 1));
    }
    return bytes;
  }

  private static int bind(Home home, byte[] binds, byte[] standbyBinds) {
    home.bind(
            new BindNames(
                EPOCH,
                0,
                binds,
                new int[0],
                new long[0],
                0,
                null,
                standbyBinds,
                new Attempt(1, 0, List.of())))
        .join();
    return binds.length + (standbyBinds == null ? 0 : standbyBinds.length);
  }

  private static Home emptyHome() {
    return new Home(0, 1 << 20, (names, _) -> new NameLookupResults(names.length / 2));
  }
}
