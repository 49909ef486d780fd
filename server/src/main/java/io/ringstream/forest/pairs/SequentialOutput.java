package io.ringstream.forest.pairs;

import com.google.common.primitives.Longs;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Writes little-endian records to a paged file, from its second page on. The header's first field
 * is the offset after the last record.
 */
final class SequentialOutput {
  private final PagedFileWriter file;
  private final PagedFileWriter.Section section;
  private final ByteBuffer buffer;

  SequentialOutput(PagedFileWriter file, int bufferBytes) {
    buffer = ByteBuffer.allocate(bufferBytes).order(ByteOrder.LITTLE_ENDIAN);
    this.file = file;
    section = file.section(PagedFile.PAYLOAD_BYTES);
  }

  /** Where to put a record of at most that many bytes. */
  ByteBuffer next(int maxRecordBytes) {
    if (buffer.remaining() < maxRecordBytes) {
      flush();
    }
    return buffer;
  }

  /** That of the next record. */
  long offset() {
    return section.offset() + buffer.position();
  }

  void commit(long... laterFields) {
    flush();
    long end = section.offset();
    section.finish();
    file.commitWithHeader(Longs.concat(new long[] {end}, laterFields));
  }

  private void flush() {
    section.put(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
