package prototype;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Drives either design from node 0, and measures it. The stream first flows as fast as it is taken.
 * The rate is that of its second half, when most entities are on disk. Then it flows at a fixed
 * rate, and latency runs from when a round is due to its answers.
 */
final class Coordinator {
  private static final int PAIRS_PER_ROUND = 8;
  private static final long ROUND_NANOS = 50_000_000;

  private final Rpc rpc;
  private final Design design;
  private final Options options;
  private final Workload workload;
  private final PrintWriter answers;
  private final int window;
  private final int roundBatches;
  private final Semaphore slots;
  private final SplittableRandom random = new SplittableRandom(1);
  private final StringJoiner report = new StringJoiner(" ");
  private long round;
  private int nextBatch;
  private volatile long entities;

  Coordinator(Rpc rpc, Design design, Options options, PrintWriter answers) {
    this.rpc = rpc;
    this.design = design;
    this.options = options;
    this.workload = new Workload(options);
    this.answers = answers;
    this.window = options.integer("window");
    this.roundBatches = rpc.nodes * Math.min(Bundle.MAX_BATCHES, options.integer("bundle"));
    this.slots = new Semaphore(window);
  }

  void run() {
    counters();
    long start = System.nanoTime();
    flood(workload.batches() / 2);
    // The first half always shares reads, which only saves time.
    rpc.exchange(Rpc.Kind.SHARE_READS, _ -> new long[] {options.flag("share-reads") ? 1 : 0});
    design.takePeakRingBytes();
    long[][] before = counters();
    long middle = System.nanoTime();
    List<Long> latencies = flood(workload.batches());
    long end = System.nanoTime();
    long links = (long) (workload.batches() - workload.batches() / 2) * Workload.BATCH;
    put("rate", "%.0f", links * 1e9 / (end - middle));
    put("first-half-rate", "%.0f", (workload.links() - links) * 1e9 / (middle - start));
    putLatencies("flood", latencies);
    putCosts(before, counters(), links, end - middle);
    putLatencies("paced", pace());
    if (options.number("slow-millis") > 0) {
      rpc.call(rpc.nodes / 2, Rpc.Kind.DELAY, options.number("slow-millis")).join();
      putLatencies("slow", pace());
      rpc.call(rpc.nodes / 2, Rpc.Kind.DELAY, 0).join();
    }
    if (options.flag("evidence") && design instanceof DesignR ring) {
      int stages = ring.retireAll(round);
      put("stages", "%d", stages);
      report.add(
          new EvidenceTrial(rpc, ring.directory, workload, stages, nextBatch, answers).run());
    }
    System.out.println(report);
  }

  private List<Long> flood(int endBatch) {
    List<Long> latencies = Collections.synchronizedList(new ArrayList<>());
    while (nextBatch < endBatch) {
      slots.acquireUninterruptibly();
      startRound(Math.min(endBatch, nextBatch + roundBatches), System.nanoTime(), latencies);
    }
    drain();
    return latencies;
  }

  private List<Long> pace() {
    List<Long> latencies = Collections.synchronizedList(new ArrayList<>());
    long start = System.nanoTime();
    int firstBatch = nextBatch;
    long duration = options.number("paced-seconds") * 1_000_000_000;
    for (long due = ROUND_NANOS; due <= duration; ) {
      while (System.nanoTime() < start + due) {
        LockSupport.parkNanos(start + due - System.nanoTime());
      }
      slots.acquireUninterruptibly();
      // A late round takes all that has become due meanwhile, and its latency includes the wait.
      long covered = Math.max(due, (System.nanoTime() - start) / ROUND_NANOS * ROUND_NANOS);
      while (covered > due && firstBatch + batchesIn(covered) > nextBatch + roundBatches) {
        covered -= ROUND_NANOS;
      }
      startRound(firstBatch + batchesIn(covered), start + due, latencies);
      due = covered + ROUND_NANOS;
    }
    drain();
    return latencies;
  }

  private int batchesIn(long nanos) {
    return (int) (nanos / 1e9 * options.number("rate") / Workload.BATCH);
  }

  private void startRound(int endBatch, long dueNanos, List<Long> latencies) {
    long[] asked = chooseQuestions(endBatch);
    design
        .startRound(round++, nextBatch, endBatch, asked)
        .thenAccept(
            result -> {
              latencies.add(System.nanoTime() - dueNanos);
              entities = Math.max(entities, result[0]);
              answers.println(Oracle.line("round", endBatch, new Longs().add(asked).add(result)));
              slots.release();
            });
    nextBatch = endBatch;
  }

  /** Pairs from the newest batch, from any earlier one, and from one that has not been sent. */
  private long[] chooseQuestions(int endBatch) {
    long[][] batches = {
      workload.batch(Math.max(0, endBatch - 1)),
      workload.batch(random.nextInt(endBatch + 1)),
      workload.batch(endBatch)
    };
    long[] asked = new long[2 * PAIRS_PER_ROUND];
    Arrays.setAll(asked, _ -> batches[random.nextInt(3)][random.nextInt(2 * Workload.BATCH)]);
    return asked;
  }

  private void drain() {
    slots.acquireUninterruptibly(window);
    slots.release(window);
  }

  private long[][] counters() {
    return rpc.exchange(Rpc.Kind.COUNTERS, _ -> Rpc.EMPTY);
  }

  private void putCosts(long[][] before, long[][] after, long links, long nanos) {
    double[] spent = new double[Counter.values().length];
    double[] total = new double[spent.length];
    double busiest = 0;
    for (int node = 0; node < rpc.nodes; node++) {
      for (int counter = 0; counter < spent.length; counter++) {
        spent[counter] += after[node][counter] - before[node][counter];
        total[counter] += after[node][counter];
      }
      int cpu = Counter.CPU_NANOS.ordinal();
      busiest = Math.max(busiest, after[node][cpu] - before[node][cpu]);
    }
    long ringBytes = design.takePeakRingBytes();
    put("entities", "%d", entities);
    put(
        "memory/entity",
        "%.1f",
        (total[Counter.TABLE_MEMORY_BYTES.ordinal()] + ringBytes) / entities);
    put("ring/entity", "%.1f", (double) ringBytes / entities);
    put("disk/entity", "%.0f", total[Counter.DISK_BYTES.ordinal()] / entities);
    put("written/entity", "%.0f", total[Counter.WRITTEN_BYTES.ordinal()] / entities);
    put("runs/node", "%.0f", total[Counter.RUNS.ordinal()] / rpc.nodes);
    put("lookups/link", "%.2f", spent[Counter.LOOKUPS.ordinal()] / links);
    put("reads/link", "%.3f", spent[Counter.READS.ordinal()] / links);
    put("false-reads/link", "%.3f", spent[Counter.FILTER_FALSE_POSITIVES.ordinal()] / links);
    put("read-bytes/link", "%.0f", spent[Counter.READ_BYTES.ordinal()] / links);
    put("builder-links/link", "%.3f", spent[Counter.BUILDER_LINKS.ordinal()] / links);
    put("network-bytes/link", "%.0f", spent[Counter.NETWORK_BYTES.ordinal()] / links);
    put(
        "exchanges/bundle",
        "%.1f",
        spent[Counter.EXCHANGES.ordinal()] / spent[Counter.BUNDLES.ordinal()]);
    put("cpu-ns/link", "%.0f", spent[Counter.CPU_NANOS.ordinal()] / links);
    put("busiest-core", "%.2f", busiest / nanos);
  }

  private void putLatencies(String name, List<Long> nanos) {
    if (!nanos.isEmpty()) {
      Collections.sort(nanos);
      put(name + "-p50-ms", "%.1f", nanos.get(nanos.size() / 2) / 1e6);
      put(name + "-p99-ms", "%.1f", nanos.get(nanos.size() * 99 / 100) / 1e6);
    }
  }

  private void put(String name, String format, Object value) {
    report.add(name + "=" + String.format(Locale.ROOT, format, value));
  }
}
