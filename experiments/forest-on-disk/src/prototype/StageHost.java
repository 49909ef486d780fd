package prototype;

import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs the stages of design R that are on this node. Stage s is on node s modulo the nodes.
 *
 * <pre>
 * ring message = stage | round | 1 to seal the builder | 3 totals | links' bundles | questions' bundle
 * result       = builder | round | 3 totals | questions' bundle
 * </pre>
 */
final class StageHost {
  private static final int HEADER_LONGS = 6;
  private static final int MAX_STAGE_BLOCKS = 4 << 20;
  private static final int SCATTER_BLOCKS = 1 << 16;

  /** A round that skips a retired stage can overtake one that does not, so a stage reorders. */
  private static final class Slot {
    Stage stage;
    long nextRound;
    final Map<Long, long[]> early = new HashMap<>();
  }

  private final Rpc rpc;
  private final Path folder;
  private final Options options;
  private final StageImages images;
  private final Map<Integer, Slot> slots = new ConcurrentHashMap<>();

  StageHost(Rpc rpc, Options options, Path folder) {
    this.rpc = rpc;
    this.folder = folder;
    this.options = options;
    this.images = options.flag("evidence") ? new StageImages(rpc, folder) : null;
    Executor ring = Executors.newSingleThreadExecutor();
    rpc.on(Rpc.Kind.RING, ring, this::arrive);
    rpc.on(Rpc.Kind.RETIRE, Executors.newSingleThreadExecutor(), this::retire);
    rpc.on(
        Rpc.Kind.FREE,
        ring,
        body -> {
          slots.remove((int) body[0]).stage.blocks.close();
          return Rpc.EMPTY;
        });
  }

  static int capacity(Options options) {
    if (!options.retiresStages()) {
      return (int) (options.number("entities") * 1.1 / options.number("nodes"));
    }
    long bytes = (long) (options.budgetBytes() * TableService.RING_SHARE / DesignR.MAX_STAGES);
    return options.integer("stage-blocks") > 0
        ? options.integer("stage-blocks")
        : Math.min(MAX_STAGE_BLOCKS, UnionFind.capacityOf(bytes));
  }

  private long[] arrive(long[] message) {
    Slot slot = slots.computeIfAbsent((int) message[0], _ -> new Slot());
    if (slot.stage == null) {
      long[] totals = Arrays.copyOfRange(message, 3, HEADER_LONGS);
      slot.stage = new Stage((int) message[0], totals, folder, options);
      slot.nextRound = message[1];
    }
    slot.early.put(message[1], message);
    for (long[] next; (next = slot.early.remove(slot.nextRound)) != null; slot.nextRound++) {
      pass(slot.stage, next);
    }
    return Rpc.EMPTY;
  }

  private void pass(Stage stage, long[] message) {
    long round = message[1];
    long seal = message[2];
    if (seal == 1 && !stage.isSealed()) {
      stage.seal();
      seal = 0;
    }
    var in = LongBuffer.wrap(message).position(HEADER_LONGS);
    var out = new Longs().add(stage.number + 1, round).add(seal).add(stage.totals);
    for (int node = 0; node < rpc.nodes; node++) {
      stage.pass(Bundle.read(in)).writeTo(out);
    }
    Bundle questions = Bundle.read(in);
    stage.relabel(questions);
    if (stage.isSealed()) {
      System.arraycopy(stage.totals, 0, out.values, 3, stage.totals.length);
      rpc.tell((stage.number + 1) % rpc.nodes, Rpc.Kind.RING, questions.writeTo(out).toArray());
    } else {
      var result = new Longs().add(stage.number, round).add(stage.totals);
      rpc.tell(0, Rpc.Kind.RING_RESULT, questions.writeTo(result).toArray());
    }
  }

  /**
   * Sends a sealed stage's blocks to the directory. The ring's thread may compress paths meanwhile,
   * which is harmless: in a sealed stage both threads can only write the same root.
   */
  private long[] retire(long[] body) {
    Stage stage = slots.get((int) body[0]).stage;
    UnionFind blocks = stage.blocks;
    for (int from = 0; from < blocks.count(); from += SCATTER_BLOCKS) {
      Longs[] records = Longs.lists(rpc.nodes);
      for (int block = from; block < Math.min(blocks.count(), from + SCATTER_BLOCKS); block++) {
        int root = blocks.root(block);
        records[rpc.owner(blocks.low(block))]
            .add(blocks.high(block), blocks.low(block))
            .add(blocks.high(root), blocks.low(root))
            .add(SetInfo.of(stage.number, blocks.size(root)));
      }
      rpc.exchange(Rpc.Kind.STORE, node -> records[node].toArray());
    }
    if (images != null) {
      images.write(stage);
    }
    return Rpc.EMPTY;
  }
}
