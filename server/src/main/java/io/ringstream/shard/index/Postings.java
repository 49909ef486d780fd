package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.model.search.SearchKeys;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** Names with their buckets, in memory, to be written as one file of the index. */
final class Postings {
  /** Heap for a name besides its text: two keys in the table and the sort, and spare capacity. */
  private static final int BYTES_PER_NAME = 96;

  private static final int BYTES_PER_POSTING = 16;

  private final NameHashSet names;

  // Each name's postings are a circular linked list. Posting 0 is unused, and means "none".
  private int[] lastPosting = new int[1024];
  private int[] nextPosting = new int[1024];
  private int[] bucketOfPosting = new int[1024];
  private int postings = 1;
  private int[] ofName = new int[16];

  Postings(long seed) {
    names = new NameHashSet(seed);
  }

  boolean isEmpty() {
    return names.size() == 0;
  }

  /** An estimate of the heap that it needs, up to and during {@link #writeTo}. */
  long heapBytes() {
    long text = names.start(names.size());
    return 3 * text + (long) BYTES_PER_NAME * names.size() + (long) BYTES_PER_POSTING * postings;
  }

  /** Adds a name's second keys without the name. Not to be mixed with {@link #add}. */
  void addSecondKeys(byte[] name, int from, int to) {
    for (byte[] key : SearchKeys.secondKeys(name, from, to)) {
      names.append(key, 0, key.length);
    }
  }

  /** Nothing may be added afterwards. */
  void writeTo(IndexRunWriter writer) throws IOException {
    int nameCount = postings > 1 ? names.size() : 0;
    for (int name = 0; name < nameCount; name++) {
      addSecondKeys(names.bytes(), names.start(name), names.end(name));
    }
    for (int key : names.sorted()) {
      writer.addKey(names.bytes(), names.start(key), names.end(key));
      if (key < nameCount) {
        writeBuckets(key, writer);
      }
    }
  }

  /** Adds those rows, in the buckets of that run. */
  void add(Chunk chunk, long[] positions, BitSet rows, IndexRun run) {
    StringDictionary words = chunk.names();
    int[] numbers = new int[words.size()];
    Arrays.fill(numbers, NameHashSet.ABSENT);
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      for (int row = from; row < to; row++) {
        int bucket = run.bucketOf(positions[row]);
        post(numberOf(words, chunk.src()[row], numbers), bucket);
        post(numberOf(words, chunk.dst()[row], numbers), bucket);
      }
    }
  }

  /** A chunk's late links are added after its others, so a name's buckets may be out of order. */
  private void writeBuckets(int name, IndexRunWriter writer) throws IOException {
    int count = 0;
    int posting = lastPosting[name];
    do {
      posting = nextPosting[posting];
      ofName = count < ofName.length ? ofName : Arrays.copyOf(ofName, 2 * count);
      ofName[count++] = bucketOfPosting[posting];
    } while (posting != lastPosting[name]);
    writer.addBuckets(ofName, count);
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
