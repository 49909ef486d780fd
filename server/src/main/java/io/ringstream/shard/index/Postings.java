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

  // The postings, in the order of their arrival.
  private int[] nameOfPosting = new int[1024];
  private int[] bucketOfPosting = new int[1024];
  private int postings;

  /** For each name, its last bucket plus one. */
  private int[] lastBucket = new int[1024];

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
    int nameCount = postings > 0 ? names.size() : 0;
    for (int name = 0; name < nameCount; name++) {
      addSecondKeys(names.bytes(), names.start(name), names.end(name));
    }
    int[] starts = new int[nameCount + 1];
    int[] buckets = groupByName(starts);
    for (int key : names.sorted()) {
      writer.addKey(names.bytes(), names.start(key), names.end(key));
      if (key < nameCount) {
        writer.addBuckets(buckets, starts[key], starts[key + 1]);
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

  /** Returns the buckets of one name after another, and fills in where each name's start. */
  private int[] groupByName(int[] starts) {
    for (int posting = 0; posting < postings; posting++) {
      starts[nameOfPosting[posting]]++;
    }
    for (int name = 1; name < starts.length; name++) {
      starts[name] += starts[name - 1];
    }
    int[] buckets = new int[postings];
    for (int posting = postings - 1; posting >= 0; posting--) {
      buckets[--starts[nameOfPosting[posting]]] = bucketOfPosting[posting];
    }
    return buckets;
  }

  private int numberOf(StringDictionary words, int word, int[] numbers) {
    if (numbers[word] == NameHashSet.ABSENT) {
      numbers[word] = names.add(words.bytes(), words.start(word), words.end(word));
    }
    return numbers[word];
  }

  private void post(int name, int bucket) {
    if (name == lastBucket.length) {
      lastBucket = Arrays.copyOf(lastBucket, 2 * name);
    }
    if (lastBucket[name] == bucket + 1) {
      return;
    }
    lastBucket[name] = bucket + 1;
    if (postings == nameOfPosting.length) {
      nameOfPosting = Arrays.copyOf(nameOfPosting, 2 * postings);
      bucketOfPosting = Arrays.copyOf(bucketOfPosting, 2 * postings);
    }
    nameOfPosting[postings] = name;
    bucketOfPosting[postings++] = bucket;
  }
}
