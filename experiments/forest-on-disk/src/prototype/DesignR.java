package prototype;

import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Design R: a short ring whose sealed stages retire to a hash-partitioned directory on disk. */
final class DesignR implements Design {
  /** No round starts while more stages than this are in memory. */
  static final int MAX_STAGES = 3;

  private record Round(int retired, CompletableFuture<long[]> answers) {}

  final Directory directory;
  private final Rpc rpc;
  private final int stageBlocks;
  private final boolean retiresStages;
  private final Executor workers = Executors.newCachedThreadPool();
  private final TreeMap<Long, Round> inFlight = new TreeMap<>();
  private CompletableFuture<?> lastSent = CompletableFuture.completedFuture(null);
  private int builder = 1;
  private int retired;
  private int freed;
  private boolean retiring;
  private int peakStages;

  DesignR(Rpc rpc, Options options, TableService tables, Path folder) {
    this.rpc = rpc;
    this.directory = new Directory(rpc, options, tables);
    this.stageBlocks = StageHost.capacity(options);
    this.retiresStages = options.retiresStages();
    new StageHost(rpc, options, folder);
    var workload = new Workload(options);
    rpc.on(
        Rpc.Kind.FEED,
        workers,
        body -> {
          Bundle bundle = Bundle.generate(workload, (int) body[0], (int) body[1], rpc);
          return directory.resolve(bundle, (int) body[2]).reduce(0).writeTo(new Longs()).toArray();
        });
    rpc.on(Rpc.Kind.RING_RESULT, Executors.newSingleThreadExecutor(), this::finishRound);
  }

  @Override
  public CompletableFuture<long[]> startRound(long round, int first, int end, long[] entities) {
    return startRound(round, first, end, entities, false);
  }

  /** Seals the builder, waits until every link is in a retired stage, and returns the last one. */
  int retireAll(long round) {
    startRound(round, 0, 0, Rpc.EMPTY, true).join();
    synchronized (this) {
      while (retired < builder - 1) {
        await();
      }
      return retired;
    }
  }

  @Override
  public synchronized long takePeakRingBytes() {
    long bytes = peakStages * UnionFind.bytesOf(stageBlocks);
    peakStages = 0;
    return bytes;
  }

  private synchronized CompletableFuture<long[]> startRound(
      long round, int first, int end, long[] entities, boolean seal) {
    while (retiresStages && builder - freed > MAX_STAGES) {
      await();
    }
    int through = retired;
    var answers = new CompletableFuture<long[]>();
    inFlight.put(round, new Round(through, answers));
    var questions =
        CompletableFuture.supplyAsync(
            () -> directory.resolve(Bundle.ofEntities(entities), through), workers);
    CompletableFuture<?> previous = lastSent;
    var sent = new CompletableFuture<Void>();
    lastSent = sent;
    workers.execute(
        () -> {
          var message = new Longs().add(through + 1, round).add(seal ? 1 : 0).add(new long[3]);
          for (long[] bundle : rpc.exchange(Rpc.Kind.FEED, _ -> new long[] {first, end, through})) {
            message.add(bundle);
          }
          questions.join().writeTo(message);
          previous.join();
          rpc.tell((through + 1) % rpc.nodes, Rpc.Kind.RING, message.toArray());
          sent.complete(null);
        });
    return answers;
  }

  private synchronized long[] finishRound(long[] result) {
    builder = Math.max(builder, (int) result[0]);
    peakStages = Math.max(peakStages, builder - freed);
    Bundle questions = Bundle.read(LongBuffer.wrap(result).position(5));
    var answers = new Longs().add(result, 2, 3);
    for (int i = 0; i < questions.labelCount(); i++) {
      long size = SetInfo.size(questions.infos()[i]);
      answers.add(size == 0 ? 0 : questions.labels()[2 * i], size);
    }
    inFlight.remove(result[1]).answers.complete(answers.toArray());
    advance();
    return Rpc.EMPTY;
  }

  /** Retires the oldest sealed stage, and frees the retired ones that no round still needs. */
  private synchronized void advance() {
    int needed = inFlight.isEmpty() ? retired : inFlight.firstEntry().getValue().retired;
    while (freed < needed) {
      freed++;
      rpc.tell(freed % rpc.nodes, Rpc.Kind.FREE, freed);
    }
    if (retiresStages && !retiring && retired + 1 < builder) {
      retiring = true;
      rpc.call((retired + 1) % rpc.nodes, Rpc.Kind.RETIRE, retired + 1)
          .thenRunAsync(this::finishRetiring, workers);
    }
    notifyAll();
  }

  private synchronized void finishRetiring() {
    retired++;
    retiring = false;
    advance();
  }

  private void await() {
    try {
      wait();
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }
}
