package prototype;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** Keeps several direct reads in flight from one thread, with Linux's native asynchronous I/O. */
final class PageReader {
  static final int MAX_PAGES = 16;
  private static final int SLOT_BYTES = MAX_PAGES * SortedRun.PAGE_BYTES;
  private static final int IOCB_LONGS = 8;
  private static final int EVENT_LONGS = 4;

  /** Takes the pages of a finished read, which are valid only during the call. */
  interface Sink {
    void accept(int read, MemorySegment memory, long offset);
  }

  private final int depth;
  private final long context;
  private final MemorySegment buffers;
  private final MemorySegment controlBlocks;
  private final MemorySegment submissions;
  private final MemorySegment events;

  PageReader(int depth) {
    this.depth = depth;
    this.buffers = Linux.map((long) depth * SLOT_BYTES);
    this.controlBlocks = Linux.map(8L * IOCB_LONGS * depth);
    this.submissions = Linux.map(8L * depth);
    this.events = Linux.map(8L * EVENT_LONGS * depth);
    Linux.call(Linux.IO_SETUP, depth, events.address());
    this.context = events.get(JAVA_LONG, 0);
  }

  /** Each read is a pair: the first page, and the number of pages. */
  void read(long descriptor, Longs reads, Sink sink) {
    int total = reads.size / 2;
    int[] freeSlots = IntStream.range(0, depth).toArray();
    int free = depth;
    for (int next = 0; next < total || free < depth; ) {
      int submitted = 0;
      for (; next < total && free > 0; next++) {
        long block = prepare(freeSlots[--free], next, descriptor, reads);
        submissions.setAtIndex(JAVA_LONG, submitted++, block);
      }
      if (submitted > 0
          && Linux.call(Linux.IO_SUBMIT, context, submitted, submissions.address()) != submitted) {
        throw new IllegalStateException("The kernel refused a read");
      }
      // Waiting for half of the reads keeps the disk busy and the system calls few.
      long wanted = next < total ? Math.ceilDiv(depth - free, 2) : depth - free;
      long done = Linux.tryCall(Linux.IO_GETEVENTS, context, wanted, depth, events.address(), 0);
      for (long event = 0; event < done; event++) {
        long tag = events.getAtIndex(JAVA_LONG, event * EVENT_LONGS);
        int read = (int) (tag >>> 32);
        long bytes = events.getAtIndex(JAVA_LONG, event * EVENT_LONGS + 2);
        if (bytes != reads.values[2 * read + 1] * SortedRun.PAGE_BYTES) {
          throw new IllegalStateException("A read returned " + bytes);
        }
        Counter.READ_BYTES.add(bytes);
        sink.accept(read, buffers, (long) (int) tag * SLOT_BYTES);
        freeSlots[free++] = (int) tag;
      }
    }
    Counter.READS.add(total);
  }

  /** Fills the slot's {@code struct iocb}, and returns its address. */
  private long prepare(int slot, int read, long descriptor, Longs reads) {
    long at = (long) slot * IOCB_LONGS;
    controlBlocks.setAtIndex(JAVA_LONG, at, (long) read << 32 | slot);
    controlBlocks.setAtIndex(JAVA_LONG, at + 2, descriptor << 32);
    controlBlocks.setAtIndex(JAVA_LONG, at + 3, buffers.address() + (long) slot * SLOT_BYTES);
    controlBlocks.setAtIndex(JAVA_LONG, at + 4, reads.values[2 * read + 1] * SortedRun.PAGE_BYTES);
    controlBlocks.setAtIndex(JAVA_LONG, at + 5, reads.values[2 * read] * SortedRun.PAGE_BYTES);
    return controlBlocks.address() + 8 * at;
  }
}
