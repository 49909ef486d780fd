package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.model.search.SearchKeys;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.util.Arrays;

/** Inverts consecutive chunks in memory, to be written as one run. */
final class IndexRunBuilder {
  /** Heap for a name besides its text: two keys in the table and the sort, and spare capacity. */
  private static final int BYTES_PER_NAME = 96;

  private static final int BYTES_PER_POSTING = 16;

  private final NameHashSet names;

  /** Covers the positions so far, and says in which bucket each lies. */
  private IndexRun run;

  // Each name's postings are a circular linked list. Posting 0 is unused, and means "none".
  private int[] lastPosting = new int[1024];
  private int[] nextPosting = new int[1024];
  private int[] bucketOfPosting = new int[1024];
  private int postings = 1;

  IndexRunBuilder(long seed, long serial, long from, int purgedThrough) {
    names = new NameHashSet(seed);
    run =
        new IndexRun(
            serial, new PositionRange(from, from), purgedThrough, Long.MAX_VALUE, Long.MIN_VALUE);
  }

  IndexRun run() {
    return run;
  }

  /** An estimate of the heap that it needs, up to and during {@link #writeTo}. */
  long heapBytes() {
    long text = names.start(names.size());
    return 3 * text + (long) BYTES_PER_NAME * names.size() + (long) BYTES_PER_POSTING * postings;
  }

  /** Adds the links of the chunk that holds the run's next position, up to {@code end}. */
  void add(StoredChunk stored, long end) {
    var span = new PositionRange(run.span().to(), Math.min(end, stored.to()));
    long earliest = run.earliestMillis();
    long latest = run.latestMillis();
    if (stored.links() > 0) {
      earliest = Math.min(earliest, stored.chunk().earliestMillis());
      latest = Math.max(latest, stored.chunk().latestMillis());
      addRows(stored.chunk().unpack(), stored.positions(), span);
    }
    var covered = new PositionRange(run.span().from(), span.to());
    run = new IndexRun(run.serial(), covered, run.purgedThrough(), earliest, latest);
  }

  /** Nothing may be added afterwards. */
  void writeTo(IndexRunWriter writer) throws IOException {
    int nameCount = names.size();
    for (int name = 0; name < nameCount; name++) {
      for (byte[] key : SearchKeys.secondKeys(names.bytes(), names.start(name), names.end(name))) {
        names.append(key, 0, key.length);
      }
    }
    for (int key : names.sorted()) {
      writer.addKey(names.bytes(), names.start(key), names.end(key));
      if (key < nameCount) {
        int posting = lastPosting[key];
        do {
          posting = nextPosting[posting];
          writer.addBucket(bucketOfPosting[posting]);
        } while (posting != lastPosting[key]);
      }
    }
  }

  private void addRows(Chunk chunk, long[] positions, PositionRange span) {
    StringDictionary words = chunk.names();
    int[] numbers = new int[words.size()];
    Arrays.fill(numbers, NameHashSet.ABSENT);
    for (int row = 0; row < positions.length; row++) {
      if (span.contains(positions[row])) {
        int bucket = run.bucketOf(positions[row]);
        post(numberOf(words, chunk.src()[row], numbers), bucket);
        post(numberOf(words, chunk.dst()[row], numbers), bucket);
      }
    }
  }

  private int numberOf(StringDictionary words, int word, int[] numbers) {
    if (numbers[word] == NameHashSet.ABSENT) {
      numbers[word] = names.add(words.bytes(), words.start(word), words.end(word));
    }
    return numbers[word];
  }

  private void post(int name, int bucket) {
    if (name == lastPosting.length) {
      lastPosting = Arrays.copyOf(lastPosting, 2 * name);
    }
    int last = lastPosting[name];
    if (last != 0 && bucketOfPosting[last] == bucket) {
      return;
    }
    if (postings == nextPosting.length) {
      nextPosting = Arrays.copyOf(nextPosting, 2 * postings);
      bucketOfPosting = Arrays.copyOf(bucketOfPosting, 2 * postings);
    }
    int posting = postings++;
    bucketOfPosting[posting] = bucket;
    nextPosting[posting] = last == 0 ? posting : nextPosting[last];
    if (last != 0) {
      nextPosting[last] = posting;
    }
    lastPosting[name] = posting;
  }
}
