package io.ringstream.harness.bench;

import io.ringstream.harness.bench.BatchFeed.Ends;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Traffic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/bench index}. */
@Command(
    name = "index",
    sortOptions = false,
    usageHelpWidth = 100,
    description = {
      "Measures the index of links. It loads links as fast as the cluster takes them, goes on at a"
          + " steady rate, waits for the index to catch up, and then times questions.",
      "Prints a line of JSON for each phase. Times are [count, median, p99, worst] in ms."
          + " Answers are not checked."
    })
final class IndexBench implements Callable<Integer> {
  private static final int LOADERS = 96;

  /** Three replicas' newest links, which wait to be indexed together. */
  private static final long CAUGHT_UP_LINKS = 600_000;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--workload", description = "Default: ${DEFAULT-VALUE}.")
  Traffic workload = Traffic.OFFICE;

  @Option(
      names = "--stdin",
      description = "Reads bodies from there instead, each after its length in four bytes.")
  boolean stdin;

  @Option(names = "--links", converter = LoadOptions.Count.class, description = "Default: 10M.")
  long links = 10_000_000;

  @Option(names = "--rate", description = "Links a second afterwards. Default: ${DEFAULT-VALUE}.")
  int rate = 29_000;

  @Option(names = "--seconds", description = "Of questions. Default: ${DEFAULT-VALUE}.")
  int seconds = 90;

  @Option(names = "--analysts", description = "They never pause. Default: ${DEFAULT-VALUE}.")
  int analysts = 1;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  private final AtomicLong saved = new AtomicLong();
  private final List<Ends> sample = Collections.synchronizedList(new ArrayList<>());

  @Override
  public Integer call() throws IOException {
    Optional<String> lack = cluster.lackOfCores();
    if (lack.isPresent() || !cluster.urls.isEmpty()) {
      System.err.println(lack.orElse("This needs its own cluster: leave out --urls."));
      return 2;
    }
    cluster.moveOffTheNodesCores();
    LocalCluster local = LocalCluster.start(cluster.spec(), cluster.dir);
    try (local) {
      run(local, stdin ? BatchFeed.of(System.in) : BatchFeed.of(workload.of(1, links)));
    }
    if (!cluster.keep) {
      Folders.delete(local.dir());
    }
    return 0;
  }

  private void run(LocalCluster local, Supplier<ByteBuffer> feed) throws IOException {
    Client client = local.client();
    var index = new IndexWork(local);
    long startNanos = System.nanoTime();
    inParallel(LOADERS, _ -> sendWhile(client, feed, 0, () -> saved.get() < links)).join();
    long loadNanos = System.nanoTime() - startNanos;
    var figures = new LinkedHashMap<String, Object>();
    figures.put("load_rate", saved.get() * 1_000_000_000 / loadNanos);
    figures.put("index_percent_of_cores", percent(index.threadCpuNanos(), loadNanos));
    figures.put("lag_links", index.lagLinks());
    Figures.print(figures);

    var going = new AtomicBoolean(true);
    List<Ends> loaded = stdin ? List.copyOf(sample) : BatchFeed.sampleOf(workload.of(1, links));
    CompletableFuture<Void> steady =
        inParallel(4, _ -> sendWhile(client, feed, rate / 4, going::get));
    try {
      Figures.print(catchUp(local));
      ask(client, loaded, seconds / 6, analysts); // The compiler has seen none of this code yet.
      Figures.print(ask(client, loaded, seconds / 6, 0));
      Figures.print(ask(client, loaded, seconds, analysts));
      Figures.print(Map.of("peak_node_mib", local.usage().peakResidentBytes() >> 20));
    } finally {
      going.set(false);
    }
    steady.join();
  }

  private Map<String, Object> catchUp(LocalCluster local) {
    var index = new IndexWork(local);
    long startNanos = System.nanoTime();
    while (index.lagLinks() > CAUGHT_UP_LINKS) {
      Await.sleep(Duration.ofSeconds(1));
    }
    var figures = new LinkedHashMap<String, Object>();
    figures.put("caught_up_s", Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    // The merges that follow are part of the cost, so wait until the thread is mostly idle.
    for (long before = 0; percent(index.threadCpuNanos() - before, 3_000_000_000L) > 15; ) {
      before = index.threadCpuNanos();
      Await.sleep(Duration.ofSeconds(3));
    }
    figures.put("merged_s", Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    figures.put("index_ns_per_link", index.threadCpuNanos() / saved.get());
    figures.put("index_bytes_per_link", Figures.ratio(local.diskBytes(".index"), saved.get()));
    figures.put("runs", local.files(".index").size());
    return figures;
  }

  /** Times {@code connected} all the while, to show what the other questions do to it. */
  private static Map<String, Object> ask(
      Client client, List<Ends> sample, int seconds, int analysts) {
    var questions = new LinkQuestions(client, sample);
    long untilNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    inParallel(
            analysts + 1,
            thread -> {
              var rounds = new SplittableRandom(1_000L * seconds + thread);
              while (System.nanoTime() < untilNanos) {
                // Whatever the answers were, every run then asks about the same entities.
                RandomGenerator random = rounds.split();
                if (thread > 0) {
                  questions.askRound(random);
                } else {
                  questions.askConnected(random);
                  Await.sleep(Duration.ofMillis(20));
                }
              }
            })
        .join();
    return questions.figures();
  }

  private void sendWhile(
      Client client, Supplier<ByteBuffer> feed, int linksPerSecond, BooleanSupplier wanted) {
    String producer = "index-" + UUID.randomUUID();
    long dueNanos = System.nanoTime();
    for (long sequence = 0; wanted.getAsBoolean(); sequence++) {
      ByteBuffer body = feed.get();
      Ends first = BatchFeed.firstLink(body);
      long taken =
          client
              .send(Request.links(body).from(producer, sequence))
              .as(Client.Receipt.class)
              .links();
      saved.addAndGet(taken);
      sample.add(first);
      if (linksPerSecond > 0) {
        dueNanos += taken * 1_000_000_000 / linksPerSecond;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
    }
  }

  private double percent(long cpuNanos, long elapsedNanos) {
    return Figures.ratio(100 * cpuNanos, cluster.nodes * elapsedNanos);
  }

  private static CompletableFuture<Void> inParallel(int threads, Consumer<Integer> work) {
    return CompletableFuture.allOf(
        IntStream.range(0, threads)
            .mapToObj(
                thread ->
                    CompletableFuture.runAsync(
                        () -> work.accept(thread),
                        task -> Thread.ofPlatform().daemon().start(task)))
            .toArray(CompletableFuture[]::new));
  }
}
