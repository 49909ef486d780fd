package prototype;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The files from which a retired stage gives members, paths and its sets. They stay on its node.
 *
 * <pre>
 * tree     block's label → the next block towards the root | position of the link between them + 1
 * members  set's label   → a block's label | its SetInfo on arrival, which is zero for an entity
 * sets     set's label   → unused | unused | size
 * </pre>
 */
final class StageImages {
  private static final long SEEK_COST_IN_RECORDS = 2_000;

  private record Image(SortedRun tree, SortedRun members, SortedRun sets) {}

  private final Path folder;
  private final Map<Integer, Image> images = new ConcurrentHashMap<>();

  StageImages(Rpc rpc, Path folder) {
    this.folder = folder;
    Executor thread = Executors.newSingleThreadExecutor();
    rpc.on(Rpc.Kind.WAY_TO_ROOT, thread, body -> wayToRoot(image(body).tree, body[1]));
    rpc.on(Rpc.Kind.MEMBERS, thread, body -> blocksOf(image(body).members, body));
    rpc.on(Rpc.Kind.STAGE_SETS, thread, body -> setsOf(image(body).sets, body[1]));
  }

  void write(Stage stage) {
    UnionFind blocks = stage.blocks;
    long[] linkToNeighbour = readLinks(stage);
    int[] all = IntStream.range(0, blocks.count()).toArray();
    int[] roots = Arrays.stream(all).filter(blocks::isRoot).toArray();
    IntFunction<long[]> treeValue =
        block -> {
          int next = blocks.isRoot(block) ? block : blocks.neighbour(block);
          return new long[] {blocks.high(next), blocks.low(next), linkToNeighbour[block]};
        };
    IntFunction<long[]> memberValue =
        block -> new long[] {blocks.high(block), blocks.low(block), stage.origins[block]};
    images.put(
        stage.number,
        new Image(
            write(stage, "tree", all, block -> block, treeValue),
            write(stage, "members", all, blocks::root, memberValue),
            write(
                stage, "sets", roots, root -> root, root -> new long[] {0, 0, blocks.size(root)})));
  }

  private SortedRun write(
      Stage stage, String name, int[] chosen, IntUnaryOperator key, IntFunction<long[]> value) {
    IntToLongFunction low = block -> stage.blocks.low(key.applyAsInt(block));
    var writer = new SortedRun.Writer(folder.resolve(name + "-" + stage.number), chosen.length, 0);
    Arrays.stream(chosen)
        .boxed()
        .sorted(Comparator.comparingLong(low::applyAsLong))
        .forEach(
            block -> {
              long[] v = value.apply(block);
              long high = stage.blocks.high(key.applyAsInt(block));
              writer.add(new long[] {high, low.applyAsLong(block), v[0], v[1], v[2]}, 0);
            });
    return writer.finish();
  }

  private static long[] readLinks(Stage stage) {
    long[] links = new long[stage.blocks.count()];
    try {
      for (var in = ByteBuffer.wrap(Files.readAllBytes(stage.journalPath)); in.hasRemaining(); ) {
        int src = in.getInt();
        int dst = in.getInt();
        boolean upwards = !stage.blocks.isRoot(src) && stage.blocks.neighbour(src) == dst;
        links[upwards ? src : dst] = in.getLong() + 1;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return links;
  }

  private Image image(long[] request) {
    return images.get((int) request[0]);
  }

  /** Returns the tree's values from a block up to its root. */
  private static long[] wayToRoot(SortedRun tree, long low) {
    var way = new Longs();
    for (long at = low; ; at = way.values[way.size - 2]) {
      try (SortedRun.Cursor cursor = tree.seek(at, 2)) {
        if (cursor.record[4] == 0) {
          return way.toArray();
        }
        way.add(cursor.record, 2, SortedRun.VALUE_LONGS);
      }
    }
  }

  /** The request is a stage, a limit on the blocks, and the low halves of some sets' labels. */
  private static long[] blocksOf(SortedRun members, long[] request) {
    long[] sets = Arrays.stream(request).skip(2).sorted().toArray();
    boolean readThrough = sets.length * SEEK_COST_IN_RECORDS > members.count();
    var blocks = new Longs();
    long count = 0;
    for (int next = 0; next < sets.length && count < request[1]; ) {
      try (SortedRun.Cursor cursor = members.seek(sets[next], readThrough ? 64 : 4)) {
        do {
          long set = sets[next++];
          for (; cursor.valid && cursor.record[1] <= set && count < request[1]; cursor.advance()) {
            if (cursor.record[1] == set) {
              blocks.add(cursor.record, 2, SortedRun.VALUE_LONGS);
              count++;
            }
          }
        } while (readThrough && next < sets.length);
      }
    }
    return blocks.toArray();
  }

  private static long[] setsOf(SortedRun sets, long minSize) {
    var found = new Longs();
    SortedRun.merge(
        List.of(sets),
        record -> {
          if (record[4] >= minSize) {
            found.add(record[0], record[1]);
          }
        });
    return found.toArray();
  }
}
