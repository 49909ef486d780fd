package io.ringstream.forest.base;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Rows of one size in a paged file. Each column is an unsigned number of 1 to 8 bytes. */
final class RowTable {
  private final PagedFile file;
  private final long offset;
  private final long rows;
  private final int[] columnBytes;
  private final int rowBytes;

  RowTable(PagedFile file, long offset, long rows, int... columnBytes) {
    this.file = file;
    this.offset = offset;
    this.rows = rows;
    this.columnBytes = columnBytes;
    this.rowBytes = IntStream.of(columnBytes).sum();
  }

  /** Where the table begins that follows one of that many rows. */
  static long offsetAfter(long offset, long rows, int... columnBytes) {
    return PagedFileWriter.align(offset + rows * IntStream.of(columnBytes).sum());
  }

  long rows() {
    return rows;
  }

  long[] row(long index) {
    return read(index, 1)[0];
  }

  long[][] read(long first, int count) {
    Objects.checkFromIndexSize(first, count, rows);
    ByteBuffer bytes = bufferFor(count * rowBytes);
    file.read(offset + first * rowBytes, bytes.array(), count * rowBytes);
    long[][] read = new long[count][columnBytes.length];
    int at = 0;
    for (long[] row : read) {
      for (int column = 0; column < row.length; at += columnBytes[column++]) {
        row[column] = bytes.getLong(at) & mask(columnBytes[column]);
      }
    }
    return read;
  }

  /** The first row from {@code from} up to {@code to} that is not before the wanted one. */
  long search(long from, long to, Predicate<long[]> isBefore) {
    long low = from;
    for (long high = to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (isBefore.test(row(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long mask(int bytes) {
    return -1L >>> (Long.SIZE - bytes * Byte.SIZE);
  }

  /** With room to move the last column as a whole long. */
  private static ByteBuffer bufferFor(int bytes) {
    return ByteBuffer.allocate(bytes + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Takes the columns of each row in turn. */
  static final class Writer {
    private static final int BUFFER_BYTES = 4096;

    private final PagedFileWriter.Section section;
    private final int[] columnBytes;
    private final ByteBuffer buffer = bufferFor(BUFFER_BYTES);
    private int used;
    private int column;
    private long rows;

    Writer(PagedFileWriter file, long offset, int... columnBytes) {
      this.section = file.section(offset);
      this.columnBytes = columnBytes;
    }

    void put(long value) {
      checkArgument((value & mask(columnBytes[column])) == value, "a number overflows its column");
      buffer.putLong(used, value);
      used += columnBytes[column++];
      if (column == columnBytes.length) {
        column = 0;
        rows++;
      }
      if (used >= BUFFER_BYTES) {
        flush();
      }
    }

    long rows() {
      return rows;
    }

    void finish() {
      flush();
      section.finish();
    }

    private void flush() {
      section.put(buffer.array(), 0, used);
      used = 0;
    }
  }
}
