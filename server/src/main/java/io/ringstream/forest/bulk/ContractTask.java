package io.ringstream.forest.bulk;

import io.ringstream.model.LinkAddress;
import java.util.BitSet;

/**
 * The first step, at a shard. It remembers which <i>local set</i> some names are in, and drops the
 * links within one set. Any other link is sent as a <i>sighting</i> to the home of an end that it
 * brings into a set. Forgetting a name costs sightings, and never correctness.
 *
 * <p>A sighting says that the link's other end was connected to the set by older links of this
 * shard. A <i>seed</i>, which is a link between two unknown names, begins a set instead. It is sent
 * to both ends, marked.
 *
 * <p>The output depends on the links, but not on how they are divided into chunks.
 */
public final class ContractTask implements AutoCloseable {
  private static final int ROWS_PER_PREFETCH = 128;

  private final TaskContext context;
  private final LocalSetCache cache;
  private final DisjointSets sets;
  private final RecordSender sightings;
  private final int maxSets;
  private final int[] someRows = new int[ROWS_PER_PREFETCH];
  private int setCount;

  /** Added to a set's number, it tells that set from all others of the build, and from 0. */
  private long firstSetId;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private long touched;

  public ContractTask(BuildSpec spec, int shard, TaskOutput output) {
    context = new TaskContext(spec, shard, output);
    long links = spec.positions().get(shard);
    long setBytes = spec.memoryBytes() / 5;
    maxSets = Math.clamp(setBytes / Integer.BYTES, 1, Integer.MAX_VALUE);
    sets = new DisjointSets(context, maxSets);
    cache = new LocalSetCache(context, spec.memoryBytes() - setBytes, 2 * links);
    sightings = context.newSender(Channel.SIGHTINGS);
    firstSetId = LinkAddress.of(shard, 1);
  }

  /** Adds those rows. Links must come in the order of their positions. */
  public void add(HashedChunk chunk, BitSet rows) {
    for (int row = rows.nextSetBit(0); row >= 0; ) {
      int count = 0;
      for (; row >= 0 && count < someRows.length; row = rows.nextSetBit(row + 1)) {
        chunk.hash(chunk.src[row]);
        chunk.hash(chunk.dst[row]);
        someRows[count++] = row;
      }
      prefetch(chunk, count);
      for (int i = 0; i < count; i++) {
        addLink(chunk, someRows[i]);
      }
    }
  }

  public TaskSummary finish() {
    context.flush();
    return TaskSummary.NONE;
  }

  @Override
  public void close() {
    context.close();
  }

  private void prefetch(HashedChunk chunk, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cache.touch(chunk.low(chunk.src[someRows[i]]));
      sum += cache.touch(chunk.low(chunk.dst[someRows[i]]));
    }
    touched = sum;
  }

  private void addLink(HashedChunk chunk, int row) {
    int src = chunk.src[row];
    int dst = chunk.dst[row];
    long srcEntry = cache.find(chunk.low(src), chunk.high(src));
    long dstEntry = cache.find(chunk.low(dst), chunk.high(dst));
    long atSrc = LinkEnd.source(context.task, chunk.positions[row]);
    if (srcEntry != LocalSetCache.ABSENT && dstEntry != LocalSetCache.ABSENT) {
      if (cache.set(srcEntry) != cache.set(dstEntry)) {
        int srcSet = rootAt(srcEntry);
        int dstSet = rootAt(dstEntry);
        if (sets.join(srcSet, dstSet)) {
          send(chunk, dst, LinkEnd.opposite(atSrc), srcSet, src);
        }
      }
    } else if (srcEntry != LocalSetCache.ABSENT) {
      bringIn(chunk, dst, LinkEnd.opposite(atSrc), rootAt(srcEntry), src);
    } else if (dstEntry != LocalSetCache.ABSENT) {
      bringIn(chunk, src, atSrc, rootAt(dstEntry), dst);
    } else {
      int set = newSet();
      bringIn(chunk, src, atSrc | LinkEnd.MARK, set, dst);
      if (chunk.low(src) != chunk.low(dst) || chunk.high(src) != chunk.high(dst)) {
        bringIn(chunk, dst, LinkEnd.opposite(atSrc) | LinkEnd.MARK, set, src);
      }
    }
  }

  private int rootAt(long entry) {
    int root = sets.root(cache.set(entry));
    cache.replaceSet(entry, root);
    return root;
  }

  private int newSet() {
    if (setCount == maxSets) {
      cache.clear();
      sets.clear(setCount);
      firstSetId += setCount;
      setCount = 0;
    }
    return setCount++;
  }

  private void bringIn(HashedChunk chunk, int name, long link, int set, int other) {
    cache.put(chunk.low(name), chunk.high(name), set);
    send(chunk, name, link, set, other);
  }

  private void send(HashedChunk chunk, int name, long link, int set, int other) {
    long low = chunk.low(name);
    sightings.send(
        context.home(low),
        low,
        chunk.high(name),
        link,
        firstSetId + set,
        chunk.low(other),
        chunk.high(other));
  }
}
