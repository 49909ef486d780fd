package prototype;

import static prototype.SortedRun.VALUE_LONGS;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Design H: every entity has a home in a hash-partitioned table, which gives it a fixed label. Only
 * links between different labels, and counts of new members, reach the ring of labels.
 */
final class DesignH implements Design {
  private final Rpc rpc;
  private final TableService tables;
  private final Workload workload;
  private final Hints hints;
  private final int builderNode;
  private final Executor workers = Executors.newCachedThreadPool();
  private final AtomicLong labelsInUse = new AtomicLong();
  private CompletableFuture<?> lastSent = CompletableFuture.completedFuture(null);

  DesignH(Rpc rpc, Options options, TableService tables) {
    this.rpc = rpc;
    this.tables = tables;
    this.workload = new Workload(options);
    this.hints = new Hints(rpc, options, tables);
    this.builderNode = 1 % rpc.nodes;
    new Homes(rpc, tables);
    rpc.on(Rpc.Kind.FEED, workers, this::feed);
    if (rpc.self == builderNode) {
      var builder = new LabelBuilder(rpc, options.number("entities"));
      rpc.on(Rpc.Kind.RING, Executors.newSingleThreadExecutor(), builder::pass);
    }
  }

  @Override
  public CompletableFuture<long[]> startRound(long round, int first, int end, long[] entities) {
    var answers = new CompletableFuture<long[]>();
    CompletableFuture<?> previous = lastSent;
    var sent = new CompletableFuture<Void>();
    lastSent = sent;
    workers.execute(
        () -> {
          // The last node takes the questions, so that its reply ends the ring message with them.
          long[] plain = {round, first, end};
          long[] asking = new Longs().add(plain).add(entities).toArray();
          var message = new Longs();
          for (long[] part :
              rpc.exchange(Rpc.Kind.FEED, n -> n == rpc.nodes - 1 ? asking : plain)) {
            message.add(part);
          }
          previous.join();
          var pending = rpc.call(builderNode, Rpc.Kind.RING, message.toArray());
          sent.complete(null);
          long[] reply = pending.join();
          labelsInUse.accumulateAndGet(reply[0], Math::max);
          answers.complete(Arrays.copyOfRange(reply, 1, reply.length));
        });
    return answers;
  }

  @Override
  public long takePeakRingBytes() {
    return labelsInUse.get() * LabelBuilder.BYTES_PER_LABEL;
  }

  private long[] feed(long[] body) {
    Bundle bundle = Bundle.generate(workload, (int) body[1], (int) body[2], rpc);
    Bundle questions = Bundle.ofEntities(Arrays.copyOfRange(body, 3, body.length));
    TableService.Result known = tables.lookUp(bundle.labels(), bundle.labelCount());
    long[] values = known.values();
    hints.apply(body[0], bundle, values);
    long[] proposals = propose(bundle, values);
    boolean[] won = claim(body[0], bundle, known, proposals, questions);
    Longs out = summarize(bundle, values, proposals, won);
    return (rpc.self == rpc.nodes - 1 ? questions.writeTo(out) : out).toArray();
  }

  /**
   * Returns a label for each entity: that of a known entity in its component of the bundle, or else
   * the fingerprint of the component's first entity, which seeds a new label.
   */
  private static long[] propose(Bundle bundle, long[] values) {
    int[] components = bundle.components();
    long[] proposals = bundle.labels().clone();
    for (int i = 0; i < components.length; i++) {
      if (values[VALUE_LONGS * i + 2] != 0) {
        System.arraycopy(values, VALUE_LONGS * i, proposals, 2 * components[i], 2);
      }
    }
    for (int i = 0; i < components.length; i++) {
      System.arraycopy(proposals, 2 * components[i], proposals, 2 * i, 2);
    }
    return proposals;
  }

  /** Claims the unknown entities. A lost claim leaves the winner's label among the known values. */
  private boolean[] claim(
      long round, Bundle bundle, TableService.Result known, long[] proposals, Bundle questions) {
    Counter.EXCHANGES.add(1);
    long[] labels = bundle.labels();
    long[] values = known.values();
    long[] introducedBy = new long[bundle.labelCount()];
    for (long link : bundle.links()) {
      introducedBy[Bundle.src(link)] = introducedBy[Bundle.dst(link)] = Bundle.position(link) + 1;
    }
    Longs[] claims = Longs.lists(rpc.nodes);
    for (int node = 0; node < rpc.nodes; node++) {
      claims[node].add(round, known.flushes()[node]).add(0);
    }
    for (int q = 0; q < questions.labelCount(); q++) {
      claims[rpc.owner(questions.labels()[2 * q + 1])].add(questions.labels(), 2 * q, 2)
          .values[2]++;
    }
    for (int i = 0; i < introducedBy.length; i++) {
      if (values[VALUE_LONGS * i + 2] == 0) {
        Longs claim = claims[rpc.owner(labels[2 * i + 1])];
        claim.add(labels, 2 * i, 2).add(proposals, 2 * i, 2).add(introducedBy[i]);
      }
    }
    long[][] replies = rpc.exchange(Rpc.Kind.CLAIM, node -> claims[node].toArray());
    int[] taken = new int[rpc.nodes];
    boolean[] won = new boolean[introducedBy.length];
    for (int i = 0; i < won.length; i++) {
      if (values[VALUE_LONGS * i + 2] == 0) {
        int owner = rpc.owner(labels[2 * i + 1]);
        int at = VALUE_LONGS * taken[owner]++;
        System.arraycopy(replies[owner], at, values, VALUE_LONGS * i, VALUE_LONGS);
        won[i] = replies[owner][at + 2] == 0;
      }
    }
    for (int q = 0; q < questions.labelCount(); q++) {
      int owner = rpc.owner(questions.labels()[2 * q + 1]);
      int at = VALUE_LONGS * taken[owner]++;
      questions.set(q, replies[owner][at], replies[owner][at + 1], 0);
    }
    return won;
  }

  /** Writes what the ring of labels needs: links between labels, and each label's new members. */
  private static Longs summarize(Bundle bundle, long[] values, long[] proposals, boolean[] won) {
    var index = new LabelIndex(2 * won.length);
    long[] counts = new long[2 * won.length];
    long[] smallest = new long[2 * won.length];
    Arrays.fill(smallest, Long.MAX_VALUE);
    int[] lastLinkedTo = new int[2 * won.length];
    var links = new Longs();
    for (int i = 0; i < won.length; i++) {
      if (won[i]) {
        int label = index.add(proposals[2 * i], proposals[2 * i + 1]);
        counts[label]++;
        smallest[label] = Math.min(smallest[label], bundle.labels()[2 * i]);
      } else if (values[VALUE_LONGS * i + 1] != proposals[2 * i + 1]) {
        int proposed = index.add(proposals[2 * i], proposals[2 * i + 1]);
        int own = index.add(values[VALUE_LONGS * i], values[VALUE_LONGS * i + 1]);
        if (lastLinkedTo[own] != proposed + 1) {
          lastLinkedTo[own] = proposed + 1;
          links.add(Bundle.link(proposed, own, 0));
        }
      }
    }
    int used = Objects.checkIndex(index.count, 1 << 16);
    return new Bundle(
            Arrays.copyOf(index.labels, 2 * used), Arrays.copyOf(counts, used), links.toArray())
        .writeTo(new Longs())
        .add(smallest, 0, used);
  }
}
