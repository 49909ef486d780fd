package io.ringstream.forest.pairs;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Writes little-endian records to a paged file, from its second page on. The header's one field is
 * the offset after the last record.
 */
final class SequentialOutput {
  private static final int BUFFER_BYTES = 8192;

  private final PagedFileWriter file;
  private final PagedFileWriter.Section section;
  private final ByteBuffer buffer =
      ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  SequentialOutput(PagedFileWriter file) {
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

  void commit() {
    flush();
    long end = section.offset();
    section.finish();
    file.commitWithHeader(end);
  }

  private void flush() {
    section.put(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
