package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.util.Objects.requireNonNull;

import io.ringstream.forest.OffHeapMemory;
import io.ringstream.platform.disk.FileIo;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues of records that share a pool of pages outside the heap. A queue that is spilled goes to
 * the scratch file in large pieces, so that it is read back with few seeks.
 */
final class BucketStore implements AutoCloseable {
  private static final int NO_PAGE = -1;
  private static final int EXTENTS_PER_SPILL = 16;

  private final Supplier<TaskOutput.ScratchFile> newFile;
  private final int pageLongs;
  private final int extentLongs;
  private final OffHeapMemory pool;
  private final int[] nextPage;
  private final int[] longsInPage;
  private int freePage = NO_PAGE;
  private int untouchedPage;
  private ByteBuffer extentBuffer = ByteBuffer.allocate(0);
  private TaskOutput.@Nullable ScratchFile file;
  private long fileBytes;

  private record Extent(long offset, int bytes, int checksum) {}

  /** The older records are in the file, and the newer ones in pages. */
  static final class Queue {
    private final ArrayDeque<Extent> extents = new ArrayDeque<>(0);
    private int firstPage = NO_PAGE;
    private int lastPage = NO_PAGE;
  }

  BucketStore(Supplier<TaskOutput.ScratchFile> newFile, int pages, int pageLongs, int extentLongs) {
    this.newFile = newFile;
    this.pageLongs = pageLongs;
    this.extentLongs = extentLongs;
    this.pool = new OffHeapMemory(offsetOf(pages));
    this.nextPage = new int[pages];
    this.longsInPage = new int[pages];
  }

  boolean isFull() {
    return freePage == NO_PAGE && untouchedPage == nextPage.length;
  }

  /** Appends at most a page. The pool must not be full. */
  void append(Queue queue, long[] words, int from, int length) {
    int page = freePage;
    if (page == NO_PAGE) {
      page = untouchedPage++;
    } else {
      freePage = nextPage[page];
    }
    MemorySegment.copy(words, from, pool.segment(), JAVA_LONG_UNALIGNED, offsetOf(page), length);
    longsInPage[page] = length;
    nextPage[page] = NO_PAGE;
    if (queue.firstPage == NO_PAGE) {
      queue.firstPage = page;
    } else {
      nextPage[queue.lastPage] = page;
    }
    queue.lastPage = page;
  }

  /** Moves the queue's oldest extent or page into the array, and returns its length, or else 0. */
  int take(Queue queue, long[] into, int at) {
    Extent extent = queue.extents.poll();
    if (extent != null) {
      requireNonNull(file).read(extent.offset, extentBuffer.clear().limit(extent.bytes));
      if (FileIo.checksum(extentBuffer, 0, extent.bytes) != extent.checksum) {
        throw new CorruptScratchException(extent.offset);
      }
      extentBuffer.rewind().asLongBuffer().get(into, at, extent.bytes / Long.BYTES);
      return extent.bytes / Long.BYTES;
    }
    if (queue.firstPage == NO_PAGE) {
      return 0;
    }
    int page = freeFirstPage(queue);
    MemorySegment.copy(
        pool.segment(), JAVA_LONG_UNALIGNED, offsetOf(page), into, at, longsInPage[page]);
    return longsInPage[page];
  }

  /** Frees the queue's oldest pages, up to a few megabytes. */
  void spill(Queue queue) {
    for (int extent = 0; extent < EXTENTS_PER_SPILL && queue.firstPage != NO_PAGE; extent++) {
      if (file == null) {
        file = newFile.get();
        extentBuffer = ByteBuffer.allocate(extentLongs * Long.BYTES).order(ByteOrder.nativeOrder());
      }
      int bytes = 0;
      for (int i = 0; i < extentLongs / pageLongs && queue.firstPage != NO_PAGE; i++) {
        int page = freeFirstPage(queue);
        int length = longsInPage[page] * Long.BYTES;
        MemorySegment.copy(
            pool.segment(), JAVA_BYTE, offsetOf(page), extentBuffer.array(), bytes, length);
        bytes += length;
      }
      extentBuffer.clear().limit(bytes);
      queue.extents.add(new Extent(fileBytes, bytes, FileIo.checksum(extentBuffer, 0, bytes)));
      file.append(extentBuffer);
      fileBytes += bytes;
    }
  }

  @Override
  public void close() {
    pool.close();
    if (file != null) {
      file.close();
    }
  }

  private int freeFirstPage(Queue queue) {
    int page = queue.firstPage;
    queue.firstPage = nextPage[page];
    nextPage[page] = freePage;
    freePage = page;
    return page;
  }

  private long offsetOf(int page) {
    return (long) page * pageLongs * Long.BYTES;
  }
}
