package io.ringstream.harness.recorder;

import com.github.luben.zstd.Zstd;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Lines;
import io.ringstream.harness.workload.Workload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends the workload's batches on schedule, each until it is acknowledged, and some twice. */
final class Sensors implements AutoCloseable {
  private static final int MAX_WAITING_BATCHES = 50_000;

  /** The rate is at most this over the time that a batch takes, so it grows with the cluster. */
  private static final int LINKS_IN_FLIGHT_PER_NODE = 125_000;

  private static final int MIN_LINKS_IN_FLIGHT = 2_000_000;
  private static final int MAX_BATCHES_IN_FLIGHT = 8_000;
  private static final double PROBES_PER_SECOND = 100;
  private static final int ZSTD_LEVEL = 1;

  /** One batch in this many races with a copy of itself; another is sent again afterwards. */
  private static final int BATCHES_PER_REPEAT = 128;

  private final Workload workload;
  private final ClientBehavior habits;
  private final TimedSender wire;
  private final Consumer<Sending> probe;
  private final ThreadScope threads = new ThreadScope();
  private final Queue<Sending> sendings = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Producer> producers = new ConcurrentHashMap<>();
  private final Semaphore waiting = new Semaphore(MAX_WAITING_BATCHES);
  private final Semaphore inFlight;
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();
  private volatile int scheduled;
  private volatile boolean stopping;
  private Pace pace = Pace.of(1);
  private ConnectionPool connectionPool;

  Sensors(Workload workload, ClientBehavior habits, TimedSender wire, Consumer<Sending> probe) {
    this.workload = workload;
    this.habits = habits;
    this.wire = wire;
    this.probe = probe;
    this.connectionPool = new ConnectionPool(wire, 0);
    int links = Math.max(MIN_LINKS_IN_FLIGHT, LINKS_IN_FLIGHT_PER_NODE * wire.nodes().size());
    int batches = links / workload.linksPerBatch();
    this.inFlight = new Semaphore(Math.min(batches, MAX_BATCHES_IN_FLIGHT), true);
  }

  /** Once all earlier batches have ended, starts on those from there up to {@code end}. */
  void sendUpTo(int end, Pace newPace) {
    awaitAll();
    if (newPace.connections() != pace.connections()) {
      connectionPool.close();
      connectionPool = new ConnectionPool(wire, newPace.connections());
    }
    pace = newPace;
    extendTo(end);
  }

  /** Starts on the further batches up to {@code end}, whether or not earlier ones have ended. */
  void extendTo(int end) {
    int first = scheduled;
    scheduled = end;
    threads.start(() -> keepSchedule(first, end));
  }

  /** Leaves out the batches that are not yet due, and waits for the others. */
  void stopEarly() {
    stopping = true;
    awaitAll();
    stopping = false;
  }

  /** About how many batches have gone out, those of other shares included. */
  int started() {
    return started.get();
  }

  /** Waits for as long as batches keep ending. */
  void awaitEnded(int batches) {
    for (int seen = ended.get(); seen < Math.min(batches, scheduled); seen = ended.get()) {
      int before = seen;
      Duration limit = wire.timeout().plus(Await.LIMIT);
      Await.until(
          "a batch to end", limit, threads::busy, _ -> ended.get() > before || before >= scheduled);
    }
  }

  void awaitAll() {
    awaitEnded(scheduled);
    Await.until("the last repeats", wire.timeout(), threads::busy, busy -> busy == 0);
  }

  /** Sends a batch again, however long ago it was acknowledged. */
  void repeat(Sending first) {
    Request request = request(first.batch(), first.sequence());
    send(first.batch(), first.sequence(), System.nanoTime(), true, request);
  }

  long connectionsLost() {
    return connectionPool.lost();
  }

  List<Sending> sendings() {
    return List.copyOf(sendings);
  }

  @Override
  public void close() {
    threads.close();
    connectionPool.close();
  }

  private synchronized void keepSchedule(int first, int end) {
    double batchesPerSecond = (double) pace.linksPerSecond() / workload.linksPerBatch();
    int batchesPerProbe = Math.clamp((long) (batchesPerSecond / PROBES_PER_SECOND), 1, 512);
    long startNanos = System.nanoTime();
    for (int index = first; index < end; index++) {
      if (stopping) {
        scheduled = index;
        return;
      }
      if (!habits.share().has(workload.producer(index))) {
        started.incrementAndGet();
        ended.incrementAndGet();
        continue;
      }
      long dueNanos = startNanos + (long) ((index - first) * 1e9 / batchesPerSecond);
      long earlyNanos = dueNanos - System.nanoTime();
      if (earlyNanos > 0) {
        Await.sleep(Duration.ofNanos(earlyNanos));
      }
      ThreadScope.acquire(waiting);
      Producer producer = producers.computeIfAbsent(workload.producer(index), _ -> new Producer());
      boolean probed = pace.probed() && index % batchesPerProbe == 0;
      var due = new Due(index, producer, producer.nextSequence(), dueNanos, probed);
      threads.start(() -> sendInTurn(due));
    }
  }

  private record Due(int batch, Producer producer, long sequence, long nanos, boolean probed) {}

  private void sendInTurn(Due due) {
    due.producer().awaitTurn(due.sequence());
    ThreadScope.acquire(inFlight);
    if (System.nanoTime() - due.nanos() < pace.maxDelay().toNanos()) {
      started.incrementAndGet();
      deliver(due);
    }
    inFlight.release();
    due.producer().end(due.sequence());
    waiting.release();
    ended.incrementAndGet();
  }

  private void deliver(Due due) {
    Request request = request(due.batch(), due.sequence());
    Runnable repeat = () -> send(due.batch(), due.sequence(), due.nanos(), true, request);
    if (due.batch() % BATCHES_PER_REPEAT == 1) {
      threads.start(repeat);
    }
    Sending sending = send(due.batch(), due.sequence(), due.nanos(), false, request);
    if (due.probed() && sending.exchanges().getLast().succeeded()) {
      probe.accept(sending);
    }
    if (due.batch() % BATCHES_PER_REPEAT == 2) {
      threads.start(repeat);
    }
  }

  private Sending send(int batch, long sequence, long dueNanos, boolean repeat, Request request) {
    Supplier<Exchange> attempt =
        pace.connections() > 0 ? () -> connectionPool.once(request) : () -> wire.once(request);
    var sending = new Sending(batch, sequence, dueNanos, repeat, wire.untilFinal(attempt));
    sendings.add(sending);
    return sending;
  }

  private Request request(int batch, long sequence) {
    ByteBuffer lines = Lines.of(workload, workload.batch(batch));
    Request request =
        habits.compressing()
            ? Request.links(compress(lines)).header("Content-Encoding", "zstd")
            : Request.links(lines);
    return request.from("producer-" + workload.producer(batch), sequence);
  }

  private static ByteBuffer compress(ByteBuffer lines) {
    byte[] plain = Arrays.copyOf(lines.array(), lines.limit());
    return ByteBuffer.wrap(Zstd.compress(plain, ZSTD_LEVEL));
  }
}
