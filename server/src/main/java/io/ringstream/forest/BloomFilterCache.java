package io.ringstream.forest;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.platform.os.PageCache;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the filters of directory runs in a fixed amount of memory. A frame is read when a lookup
 * first needs it, so a node answers as soon as it starts, and a replica that gets no lookups takes
 * no memory. If the filters outgrow the cache, lookups become slower and stay correct.
 *
 * <p>One thread at a time may use it.
 */
public final class BloomFilterCache implements AutoCloseable {
  private static final int FRAME_BITS = 12;
  private static final int FRAME_BYTES = 1 << FRAME_BITS;
  private static final int ABSENT = -1;
  private static final int SWEEP_FRAMES = 256;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private OffHeapMemory memory;
  private MemorySegment frames;
  private @Nullable Table[] owners;
  private int[] partOfFrame;

  /** Freed frames are reused first, so that no more memory becomes resident than is needed. */
  private int[] free;

  private final byte[] scratch = new byte[FRAME_BYTES];
  private final SplittableRandom random = new SplittableRandom(0);
  private int maxFrames;
  private int freeCount;
  private int everUsed;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  /** A range of one file, and the frames that hold parts of it. */
  static final class Table {
    private final PagedFile file;
    private final long offset;
    private final long bytes;
    private final int[] frameOfPart;
    private int sweptParts;

    private Table(PagedFile file, long offset, long bytes) {
      this.file = file;
      this.offset = offset;
      this.bytes = bytes;
      this.frameOfPart = new int[(int) Math.ceilDiv(bytes, FRAME_BYTES)];
      Arrays.fill(frameOfPart, ABSENT);
    }
  }

  public BloomFilterCache(long bytes) {
    allocate(framesIn(bytes));
  }

  /** It starts again empty, unless its memory is large enough and no more of it is resident. */
  public void resize(long bytes) {
    maxFrames = framesIn(bytes);
    if (maxFrames < everUsed || maxFrames > owners.length) {
      IntStream.range(0, everUsed).forEach(this::disown);
      memory.close();
      allocate(maxFrames);
    }
  }

  private static int framesIn(long bytes) {
    return Math.clamp(bytes / FRAME_BYTES, 1, Integer.MAX_VALUE);
  }

  private void allocate(int count) {
    this.maxFrames = count;
    this.freeCount = 0;
    this.everUsed = 0;
    this.memory = new OffHeapMemory((long) count * FRAME_BYTES);
    this.frames = memory.segment();
    this.owners = new Table[count];
    this.partOfFrame = new int[count];
    this.free = new int[count];
  }

  @Override
  public void close() {
    memory.close();
  }

  Table open(PagedFile file, long offset, long bytes) {
    return new Table(file, offset, bytes);
  }

  /** Returns where that offset of the table is in the cache, until the next call. */
  long locate(Table table, long offset) {
    int part = (int) (offset / FRAME_BYTES);
    int frame = table.frameOfPart[part];
    return (long) (frame == ABSENT ? load(table, part) : frame) * FRAME_BYTES
        + offset % FRAME_BYTES;
  }

  /**
   * Loads the table's next frames with one read from the disk, where lookups would need one for
   * each. It evicts nothing. Returns false if it has reached the end of the table, or the cache is
   * full.
   */
  boolean sweep(Table table, PageCache pageCache) {
    int room = freeCount + maxFrames - everUsed;
    int end = Math.min(table.frameOfPart.length, table.sweptParts + Math.min(room, SWEEP_FRAMES));
    if (end == table.sweptParts) {
      return false;
    }
    long start = PagedFile.pageStart(table.offset + (long) table.sweptParts * FRAME_BYTES);
    pageCache.readAhead(
        start, PagedFile.pageStart(table.offset + (long) end * FRAME_BYTES) - start);
    for (; table.sweptParts < end; table.sweptParts++) {
      if (table.frameOfPart[table.sweptParts] == ABSENT) {
        load(table, table.sweptParts);
      }
    }
    return true;
  }

  /** Like {@link #locate}, but it loads nothing, and is negative if the frame is not cached. */
  long locateIfCached(Table table, long offset) {
    return (long) table.frameOfPart[(int) (offset >>> FRAME_BITS)] << FRAME_BITS
        | (offset & (FRAME_BYTES - 1));
  }

  /** The shorter this loop, the more of its reads from memory the processor waits for at once. */
  void prefetch(long[] locations, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += frames.get(ValueLayout.JAVA_BYTE, locations[i]);
    }
    prefetched = sum;
  }

  long word(long location) {
    return frames.get(WORD, location);
  }

  void release(Table table) {
    for (int frame : table.frameOfPart) {
      if (frame != ABSENT) {
        owners[frame] = null;
        free[freeCount++] = frame;
      }
    }
  }

  private int load(Table table, int part) {
    long start = (long) part * FRAME_BYTES;
    int bytes = (int) Math.min(FRAME_BYTES, table.bytes - start);
    table.file.read(table.offset + start, scratch, bytes);
    int frame = freeCount > 0 ? free[--freeCount] : evict();
    MemorySegment.copy(
        scratch, 0, frames, ValueLayout.JAVA_BYTE, (long) frame * FRAME_BYTES, bytes);
    owners[frame] = table;
    partOfFrame[frame] = part;
    table.frameOfPart[part] = frame;
    return frame;
  }

  /**
   * Takes an unused frame, or else a random one. Lookups go through the filters in the same order
   * each time, so the oldest frame is the one that is needed soonest.
   */
  private int evict() {
    int frame = everUsed < maxFrames ? everUsed++ : random.nextInt(maxFrames);
    disown(frame);
    return frame;
  }

  private void disown(int frame) {
    Table owner = owners[frame];
    if (owner != null) {
      owner.frameOfPart[partOfFrame[frame]] = ABSENT;
    }
  }
}
