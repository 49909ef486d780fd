package prototype;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * An immutable file of records, sorted by the low half of their labels. Memory holds a blocked
 * Bloom filter and the first label of each page, so a lookup reads one page at most.
 *
 * <pre>
 * page   = 102 records, padded with zeros to 4 KiB
 * record = label high i64 | label low i64 | value: 3 i64
 * </pre>
 */
final class SortedRun {
  static final int VALUE_LONGS = 3;
  static final int RECORD_LONGS = 2 + VALUE_LONGS;
  static final int PAGE_BYTES = 4_096;
  private static final int RECORD_BYTES = 8 * RECORD_LONGS;
  private static final int PAGE_RECORDS = PAGE_BYTES / RECORD_BYTES;
  private static final int STREAM_PAGES = 64;
  private static final int FILTER_BLOCK_LONGS = 8;
  private static final int FILTER_PROBES = 7;

  final long descriptor;
  private final Path path;
  private final long[] filter;
  private long[] fences;
  private long count;

  private SortedRun(Path path, long maxRecords, int filterBits) {
    this.path = path;
    this.descriptor = Linux.openDirect(path);
    this.filter = new long[(int) (maxRecords * filterBits / 512 + 1) * FILTER_BLOCK_LONGS];
  }

  long count() {
    return count;
  }

  boolean mayContain(long high, long low) {
    int block = filterBlock(low);
    long bits = high * 0x9e3779b97f4a7c15L;
    for (int probe = 0; probe < FILTER_PROBES; probe++, bits >>>= 9) {
      if ((filter[block + ((int) bits >>> 6 & 7)] & 1L << bits) == 0) {
        return false;
      }
    }
    return true;
  }

  /** The last page that starts at or before the label. */
  int pageOf(long low) {
    int found = Arrays.binarySearch(fences, low);
    return found >= 0 ? found : Math.max(0, -found - 2);
  }

  /** Searches a page that has been read to {@code offset}, and copies the label's value. */
  boolean search(
      MemorySegment pages, long offset, int page, long high, long low, long[] out, int at) {
    int from = 0;
    int to = (int) Math.min(PAGE_RECORDS, count - (long) page * PAGE_RECORDS);
    while (from < to) {
      int middle = (from + to) >>> 1;
      long record = offset + (long) middle * RECORD_BYTES;
      long candidate = pages.get(JAVA_LONG, record + 8);
      if (candidate == low && pages.get(JAVA_LONG, record) == high) {
        MemorySegment.copy(pages, JAVA_LONG, record + 16, out, at, VALUE_LONGS);
        return true;
      } else if (candidate < low) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return false;
  }

  /** Opens a cursor at the first record whose label is not before {@code low}. */
  Cursor seek(long low, int pagesPerRead) {
    int page = low == Long.MIN_VALUE ? 0 : pageOf(low - 1);
    var cursor = new Cursor((long) page * PAGE_RECORDS, pagesPerRead);
    while (cursor.valid && cursor.record[1] < low) {
      cursor.advance();
    }
    return cursor;
  }

  void delete() {
    Linux.call(Linux.CLOSE, descriptor);
    path.toFile().delete();
    account(-1);
  }

  /** Passes on the newest record of each label, in order. The runs are given oldest first. */
  static void merge(List<SortedRun> runs, Consumer<long[]> sink) {
    Cursor[] cursors =
        runs.stream().map(run -> run.seek(Long.MIN_VALUE, STREAM_PAGES)).toArray(Cursor[]::new);
    while (true) {
      Cursor least = null;
      for (Cursor cursor : cursors) {
        if (cursor.valid && (least == null || cursor.record[1] <= least.record[1])) {
          least = cursor;
        }
      }
      if (least == null) {
        break;
      }
      sink.accept(least.record);
      long high = least.record[0];
      long low = least.record[1];
      for (Cursor cursor : cursors) {
        if (cursor.valid && cursor.record[1] == low && cursor.record[0] == high) {
          cursor.advance();
        }
      }
    }
    Arrays.stream(cursors).forEach(Cursor::close);
  }

  private int filterBlock(long low) {
    return (int) Math.unsignedMultiplyHigh(low ^ Long.MIN_VALUE, filter.length / FILTER_BLOCK_LONGS)
        * FILTER_BLOCK_LONGS;
  }

  private void account(int sign) {
    Counter.DISK_BYTES.add((long) sign * fences.length * PAGE_BYTES);
    Counter.TABLE_MEMORY_BYTES.add(8L * sign * (fences.length + filter.length));
  }

  private static long offsetOf(int record) {
    return (long) (record / PAGE_RECORDS) * PAGE_BYTES + record % PAGE_RECORDS * RECORD_BYTES;
  }

  /** Reads records in order. */
  final class Cursor implements AutoCloseable {
    final long[] record = new long[RECORD_LONGS];
    boolean valid;
    private final MemorySegment buffer;
    private final int bufferRecords;
    private long next;
    private int inBuffer;

    private Cursor(long first, int pages) {
      this.buffer = Linux.map((long) pages * PAGE_BYTES);
      this.bufferRecords = pages * PAGE_RECORDS;
      this.next = first;
      this.inBuffer = bufferRecords;
      advance();
    }

    void advance() {
      valid = next < count;
      if (!valid) {
        return;
      }
      if (inBuffer == bufferRecords) {
        long offset = next / PAGE_RECORDS * PAGE_BYTES;
        Linux.call(Linux.PREAD, descriptor, buffer.address(), buffer.byteSize(), offset);
        inBuffer = 0;
      }
      MemorySegment.copy(buffer, JAVA_LONG, offsetOf(inBuffer++), record, 0, RECORD_LONGS);
      next++;
    }

    @Override
    public void close() {
      Linux.unmap(buffer);
    }
  }

  /** Writes a run from records that are given in order. */
  static final class Writer {
    private final SortedRun run;
    private final MemorySegment buffer = Linux.map((long) STREAM_PAGES * PAGE_BYTES);
    private final Longs fences = new Longs();
    private int buffered;
    private long written;

    Writer(Path path, long maxRecords, int filterBits) {
      this.run = new SortedRun(path, maxRecords, filterBits);
    }

    void add(long[] record, int at) {
      if (run.count++ % PAGE_RECORDS == 0) {
        fences.add(record[at + 1]);
      }
      int block = run.filterBlock(record[at + 1]);
      long bits = record[at] * 0x9e3779b97f4a7c15L;
      for (int probe = 0; probe < FILTER_PROBES; probe++, bits >>>= 9) {
        run.filter[block + ((int) bits >>> 6 & 7)] |= 1L << bits;
      }
      MemorySegment.copy(record, at, buffer, JAVA_LONG, offsetOf(buffered++), RECORD_LONGS);
      if (buffered == STREAM_PAGES * PAGE_RECORDS) {
        flush();
      }
    }

    SortedRun finish() {
      flush();
      Linux.unmap(buffer);
      run.fences = fences.toArray();
      run.account(1);
      return run;
    }

    private void flush() {
      long bytes = (long) Math.ceilDiv(buffered, PAGE_RECORDS) * PAGE_BYTES;
      if (Linux.call(Linux.PWRITE, run.descriptor, buffer.address(), bytes, written) != bytes) {
        throw new IllegalStateException("A short write to " + run.path);
      }
      Counter.WRITTEN_BYTES.add(bytes);
      written += bytes;
      buffered = 0;
    }
  }
}
