package io.ringstream.shard.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.model.search.SearchKeys;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The writing half of an index that is keyed by a hash. A posting is one long: 40 bits of the
 * name's hash, and its bucket. Names are sorted only for search, and only if a table of recent
 * hashes lacks them. It has no late files, counts, purge, copying or reader, so its cost is a floor.
 */
final class HashedIndex {
  private static final int BUCKET_BITS = 24;
  private static final int RUN_LINKS = 166_000;
  private static final int RUN_NAMES = 150_000;
  private static final int HASH_RUNS_PER_MERGE = 8;
  private static final int NAME_RUNS_PER_MERGE = 24;
  private static final int BUFFER_LONGS = 8192;
  private static final int[] ONE_BUCKET = {0};
  private static final IndexRun ANY_RUN =
      new IndexRun(1, new PositionRange(0, 1), 0, 0, 0, IndexRun.Layout.NO_LATE_LINKS);

  private final LinkStore store;
  private final Path folder;
  private final long seed;
  private final long[] seenLately;
  private final List<List<Path>> hashRuns = new ArrayList<>();
  private final List<List<Path>> nameRuns = new ArrayList<>();
  private long[] postings = new long[2 * RUN_LINKS + 2 * Chunk.MAX_LINKS];
  private long[] spare = new long[postings.length];
  private KeyList names = new KeyList();
  private int size;
  private long position;
  private int files;

  private interface Merge {
    Path of(List<Path> inputs) throws IOException;
  }

  /** With {@code seenBits} 0 it keeps no names. */
  HashedIndex(LinkStore store, Path folder, long seed, int seenBits) throws IOException {
    this.store = store;
    this.folder = Files.createDirectories(folder);
    this.seed = seed;
    seenLately = new long[seenBits == 0 ? 0 : 1 << seenBits];
  }

  void catchUp(boolean isLast) throws IOException {
    while (store.end() - position >= (isLast ? 1 : RUN_LINKS)) {
      long end = Math.min(store.end(), position + RUN_LINKS);
      while (position < end) {
        for (StoredChunk stored : store.read(new PositionRange(position, end), 8192)) {
          stored.parts().forEach(part -> add(part.chunk().unpack(), part.positions()));
          position = stored.to();
        }
        if (names.size() >= RUN_NAMES || (isLast && position == store.end())) {
          addRun(nameRuns, writeNames(), NAME_RUNS_PER_MERGE, this::mergeNames);
        }
      }
      addRun(hashRuns, writePostings(), HASH_RUNS_PER_MERGE, this::mergePostings);
    }
  }

  private void add(Chunk chunk, long[] positions) {
    StringDictionary words = chunk.names();
    long[] last = new long[words.size()];
    for (int word = 0; word < last.length; word++) {
      last[word] = NameHashSet.hash(seed, words.bytes(), words.start(word), words.end(word));
    }
    if (seenLately.length > 0) {
      keepNewNames(words, last);
    }
    Arrays.setAll(last, word -> last[word] | (1 << BUCKET_BITS) - 1);
    for (int row = 0; row < positions.length; row++) {
      post(last, chunk.src()[row], positions[row] >>> 8);
      post(last, chunk.dst()[row], positions[row] >>> 8);
    }
  }

  private void post(long[] last, int word, long bucket) {
    long posting = (last[word] & -1L << BUCKET_BITS) | bucket;
    postings[size] = posting & Long.MAX_VALUE;
    size += Long.signum(posting ^ last[word]) & 1;
    last[word] = posting;
  }

  private void keepNewNames(StringDictionary words, long[] hashes) {
    int[] fresh = new int[hashes.length];
    int count = 0;
    for (int word = 0; word < hashes.length; word++) {
      int slot = (int) hashes[word] & (seenLately.length - 1);
      fresh[count] = word;
      count += Long.signum(seenLately[slot] ^ hashes[word]) & 1;
      seenLately[slot] = hashes[word];
    }
    for (int i = 0; i < count; i++) {
      names.add(words.bytes(), words.start(fresh[i]), words.end(fresh[i]));
    }
  }

  private void addRun(List<List<Path>> levels, Path first, int perMerge, Merge merge)
      throws IOException {
    Path run = first;
    for (int level = 0; ; level++) {
      if (level == levels.size()) {
        levels.add(new ArrayList<>());
      }
      List<Path> runs = levels.get(level);
      runs.add(run);
      if (runs.size() < perMerge) {
        return;
      }
      run = merge.of(runs);
      while (!runs.isEmpty()) {
        Files.delete(runs.removeLast());
      }
    }
  }

  private Path writePostings() throws IOException {
    for (int shift = BUCKET_BITS; shift < Long.SIZE; shift += 10) {
      int[] starts = new int[1025];
      for (int i = 0; i < size; i++) {
        starts[(int) (postings[i] >>> shift & 1023) + 1]++;
      }
      for (int digit = 1; digit < starts.length; digit++) {
        starts[digit] += starts[digit - 1];
      }
      for (int i = 0; i < size; i++) {
        spare[starts[(int) (postings[i] >>> shift & 1023)]++] = postings[i];
      }
      long[] sorted = spare;
      spare = postings;
      postings = sorted;
    }
    Path path = nextFile();
    try (FileChannel out = FileChannel.open(path, CREATE_NEW, WRITE)) {
      write(out, postings, size);
      IndexRunWriter.sync(out);
    }
    size = 0;
    return path;
  }

  /** A tree of winners over the inputs' next longs. Their number must be a power of two. */
  private Path mergePostings(List<Path> inputs) throws IOException {
    int count = inputs.size();
    var readers = new LongReader[count];
    long[] keys = new long[2 * count];
    for (int input = 0; input < count; input++) {
      readers[input] = new LongReader(FileChannel.open(inputs.get(input)));
      keys[count + input] = readers[input].next();
    }
    Path path = nextFile();
    long[] buffer = new long[BUFFER_LONGS];
    try (FileChannel out = FileChannel.open(path, CREATE_NEW, WRITE)) {
      for (int node = count - 1; node > 0; node--) {
        keys[node] = Math.min(keys[2 * node], keys[2 * node + 1]);
      }
      int length = 0;
      while (keys[1] != Long.MAX_VALUE) {
        buffer[length++] = keys[1];
        int node = 1;
        while (node < count) {
          node = 2 * node + (Long.signum(keys[2 * node] ^ keys[1]) & 1);
        }
        keys[node] = readers[node - count].next();
        for (long least = keys[node]; node > 1; node >>>= 1) {
          least = Math.min(least, keys[node ^ 1]);
          keys[node >>> 1] = least;
        }
        if (length == BUFFER_LONGS) {
          write(out, buffer, length);
          length = 0;
        }
      }
      write(out, buffer, length);
      IndexRunWriter.sync(out);
    }
    return path;
  }

  private static final class LongReader {
    private final FileChannel channel;
    private final ByteBuffer bytes = buffer(BUFFER_LONGS).limit(0);

    LongReader(FileChannel channel) {
      this.channel = channel;
    }

    long next() throws IOException {
      if (!bytes.hasRemaining()) {
        if (channel.read(bytes.clear()) < 0) {
          channel.close();
          return Long.MAX_VALUE;
        }
        new CRC32C().update(bytes.array(), 0, bytes.flip().limit());
      }
      return bytes.getLong();
    }
  }

  private static void write(FileChannel out, long[] longs, int count) throws IOException {
    ByteBuffer bytes = buffer(count);
    bytes.asLongBuffer().put(longs, 0, count);
    new CRC32C().update(bytes.array());
    FileIo.write(out, bytes);
  }

  private static ByteBuffer buffer(int longs) {
    return ByteBuffer.allocate(Long.BYTES * longs).order(ByteOrder.LITTLE_ENDIAN);
  }

  private Path writeNames() throws IOException {
    var secondKeys = new KeyList();
    secondKeys.reserve(names.size(), names.textBytes() + names.size());
    for (int name = 0; name < names.size(); name++) {
      SearchKeys.secondKeys(names.bytes(), names.start(name), names.end(name))
          .forEach(key -> secondKeys.add(key, 0, key.length));
    }
    Path path = nextFile();
    try (IndexRunWriter writer = writer(path)) {
      for (KeyList keys : List.of(secondKeys, names)) {
        int[] order = keys.sorted();
        for (int rank = 0; rank < order.length; rank++) {
          if (rank % 64 == 0) {
            keys.prefetch(order, rank, Math.min(order.length, rank + 64));
          }
          writer.add(keys.bytes(), keys.start(order[rank]), keys.end(order[rank]), ONE_BUCKET, 0, 1);
        }
      }
      writer.finish();
    }
    names = new KeyList();
    return path;
  }

  private Path mergeNames(List<Path> inputs) throws IOException {
    Path path = nextFile();
    try (var merger = new IndexFileMerger(writer(path))) {
      for (Path input : inputs) {
        merger.add(IndexRunFile.open(input), IndexFileMerger.Role.ADDS, 0, new BitSet());
      }
      boolean isDone = false;
      while (!isDone) {
        isDone = merger.step();
      }
    }
    return path;
  }

  private static IndexRunWriter writer(Path path) throws IOException {
    var counts = new LinkCounts(List.of(), new char[0]);
    return new IndexRunWriter(
        ANY_RUN, IndexLayer.MAIN, counts, FileChannel.open(path, CREATE_NEW, WRITE));
  }

  private Path nextFile() {
    return folder.resolve(String.valueOf(files++));
  }
}
