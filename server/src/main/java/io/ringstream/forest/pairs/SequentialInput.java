package io.ringstream.forest.pairs;

import io.ringstream.forest.file.PagedFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what a {@link SequentialOutput} wrote, from its start to its end. */
final class SequentialInput {
  private static final int BUFFER_PAGES = 128;

  private final PagedFile file;
  private final long end;
  private final ByteBuffer buffer;
  private long bufferOffset = PagedFile.PAYLOAD_BYTES;

  SequentialInput(PagedFile file) {
    this(file, file.field(0));
  }

  /** It stops at that offset. */
  SequentialInput(PagedFile file, long end) {
    this.file = file;
    this.end = end;
    int bytes = (int) Math.min(end, BUFFER_PAGES * PagedFile.PAYLOAD_BYTES);
    buffer = ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN).limit(0);
  }

  /** The bytes from the next record on: at least that many, unless the file ends before. */
  ByteBuffer next(int maxRecordBytes) {
    if (buffer.remaining() < maxRecordBytes && bufferOffset + buffer.limit() < end) {
      bufferOffset += buffer.position();
      int length = (int) Math.min(buffer.capacity(), end - bufferOffset);
      file.read(bufferOffset, buffer.array(), length);
      buffer.clear().limit(length);
    }
    return buffer;
  }
}
