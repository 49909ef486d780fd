package io.ringstream.shard.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sorting and merging take keys apart into words, and must agree with comparing them whole. */
class KeyOrderTest {
  private static final IndexRun RUN =
      new IndexRun(1, new PositionRange(0, 1L << 28), 0, 0, 0, IndexRun.Layout.NO_LATE_LINKS);
  private static final byte[] LETTERS = {0, 1, 'a', 'b', 0x7f, (byte) 0x80, (byte) 0xff};

  @Test
  void aSortPutsKeysInTheirUnsignedOrder() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<byte[]> keys = similarKeys(random, 1 << random.nextInt(13));
      var list = new KeyList();
      keys.forEach(key -> list.add(key, 0, key.length));

      assertThat(Arrays.stream(list.sorted()).mapToObj(number -> hex(keys.get(number))).toList())
          .as("seed " + seed)
          .isEqualTo(keys.stream().map(KeyOrderTest::hex).sorted().toList());
    }
  }

  @Test
  void aMergeHasEachKeyOnceWithTheBucketsOfAllInputs() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      List<byte[]> keys = similarKeys(random, 1 << random.nextInt(12));
      var expected = new TreeMap<String, List<Integer>>();
      try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
        try (var merger = new IndexFileMerger(writer(disk.getPath("merged")))) {
          for (int input = 0, inputs = random.nextInt(34); input < inputs; input++) {
            int first = 10_000 * input;
            Path path = disk.getPath("input-" + input);
            writeSome(keys, random, path)
                .forEach(
                    (key, buckets) ->
                        expected
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .addAll(IntStream.of(buckets).mapToObj(it -> first + it).toList()));
            merger.add(IndexRunFile.open(path), IndexFileMerger.Role.ADDS, first, new BitSet());
          }
          while (!merger.step()) {
            assertThat(expected).isNotEmpty();
          }
        }
        assertThat(read(disk.getPath("merged"))).as("seed " + seed).isEqualTo(expected);
      }
    }
  }

  /** Each is the start of an earlier one with some more letters, so many are prefixes or equal. */
  private static List<byte[]> similarKeys(Random random, int count) {
    var keys = new ArrayList<>(List.of(new byte[] {'k'}));
    while (keys.size() < count) {
      byte[] earlier = keys.get(random.nextInt(keys.size()));
      int kept = Math.max(1, earlier.length - random.nextInt(6));
      int added = random.nextInt(random.nextInt(50) == 0 ? 700 : 9);
      byte[] key = Arrays.copyOf(earlier, Math.min(IndexRunFile.MAX_KEY_BYTES, kept + added));
      for (int at = kept; at < key.length; at++) {
        key[at] = LETTERS[random.nextInt(LETTERS.length)];
      }
      keys.add(key);
    }
    return keys;
  }

  /** A few keys get so many buckets that they take several entries. */
  private static SortedMap<String, int[]> writeSome(List<byte[]> keys, Random random, Path path)
      throws IOException {
    var chosen = new TreeMap<String, int[]>();
    for (int left = random.nextInt(keys.size() + 1); left > 0; left--) {
      int buckets = random.nextInt(300) == 0 ? 5_000 : 1 + random.nextInt(3);
      chosen.put(hex(keys.get(random.nextInt(keys.size()))), IntStream.range(0, buckets).toArray());
    }
    try (IndexRunWriter writer = writer(path)) {
      for (var entry : chosen.entrySet()) {
        byte[] key = HexFormat.of().parseHex(entry.getKey());
        writer.add(key, 0, key.length, entry.getValue(), 0, entry.getValue().length);
      }
      writer.finish();
    }
    return chosen;
  }

  private static SortedMap<String, List<Integer>> read(Path path) throws IOException {
    var found = new TreeMap<String, List<Integer>>();
    try (IndexRunFile file = IndexRunFile.open(path)) {
      var cursor = new IndexRunCursor(List.of(file));
      for (boolean more = cursor.seek(new byte[0]); more; more = cursor.next()) {
        List<Integer> buckets = found.computeIfAbsent(hex(cursor.key()), _ -> new ArrayList<>());
        assertThat(found.lastKey()).isEqualTo(hex(cursor.key()));
        for (int bucket; (bucket = cursor.nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
          buckets.add(bucket);
        }
      }
    }
    return found;
  }

  private static IndexRunWriter writer(Path path) throws IOException {
    return new IndexRunWriter(
        RUN, IndexLayer.MAIN, null, FileChannel.open(path, CREATE_NEW, WRITE));
  }

  private static String hex(byte[] key) {
    return HexFormat.of().formatHex(key);
  }
}
