package prototype;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
  private record Image(SortedRun tree, SortedRun members, SortedRun sets) {}

  private final Path folder;
  private final Map<Integer, Image> images = new ConcurrentHashMap<>();

  StageImages(Rpc rpc, Path folder) {
    this.folder = folder;
    Executor thread = Executors.newSingleThreadExecutor();
    rpc.on(Rpc.Kind.TREE_LINK, thread, body -> values(image(body).tree, body[1], 0, 1));
    rpc.on(Rpc.Kind.MEMBERS, thread, body -> values(image(body).members, body[1], 3, body[2]));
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
        .sorted(java.util.Comparator.comparingLong(low::applyAsLong))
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

  /** Returns the values of the first records that have the label. */
  private static long[] values(SortedRun run, long low, int morePagesPerRead, long limit) {
    var values = new Longs();
    try (SortedRun.Cursor cursor = run.seek(low, 2 + morePagesPerRead)) {
      for (long n = 0; n < limit && cursor.valid && cursor.record[1] == low; n++) {
        values.add(cursor.record, 2, SortedRun.VALUE_LONGS);
        cursor.advance();
      }
    }
    return values.toArray();
  }

  private static long[] setsOf(SortedRun sets, long minSize) {
    var found = new Longs();
    SortedRun.merge(
        java.util.List.of(sets),
        record -> {
          if (record[4] >= minSize) {
            found.add(record[0], record[1]);
          }
        });
    return found.toArray();
  }
}
