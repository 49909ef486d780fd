package io.ringstream.forest;

import io.ringstream.forest.NameRecordCodec.SetRows;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** Merges {@link NameRun}s of consecutive eras. No name is in two of them. */
public final class NameRunMerger implements RunMerger {
  private static final int BUFFER_BYTES = 48 * 1024;
  private static final int STEP_RECORDS = 8_192;

  private final List<Input> inputs;
  private final PagedFileWriter file;
  private final NameRunWriter output;
  private boolean started;

  public NameRunMerger(List<PagedFile> runs, PagedFileWriter file) {
    this.inputs = runs.stream().map(Input::new).toList();
    this.file = file;
    this.output =
        new NameRunWriter(
            file,
            new DirectoryPartitioner((int) runs.getFirst().field(2)),
            runs.stream().mapToLong(run -> run.field(0)).sum());
  }

  @Override
  public boolean step() {
    if (!started) {
      inputs.forEach(Input::start);
      started = true;
    }
    for (int records = 0; records < STEP_RECORDS; records++) {
      Input next = inputs.getFirst();
      for (int i = 1; i < inputs.size(); i++) {
        next = inputs.get(i).key < next.key ? inputs.get(i) : next;
      }
      if (next.key == Long.MAX_VALUE) {
        output.commit();
        return true;
      }
      next.record.copyTo(output);
      next.advance();
    }
    return false;
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.file.close());
    file.close();
  }

  private static final class Input implements SetRows {
    final PagedFile file;
    final NameRecordCodec record = new NameRecordCodec();
    final ByteBuffer rows;
    final ByteBuffer buffer;
    final long endOffset;
    long bufferOffset;

    /** The key of {@link #record}, or the largest long after the last record. */
    long key;

    Input(PagedFile file) {
      this.file = file;
      this.rows = ByteBuffer.allocate((int) file.field(NameRun.ROWS_FIELD) * WORDS * Long.BYTES);
      this.endOffset = file.field(NameRun.RECORDS_END_FIELD);
      this.bufferOffset = BucketedRun.recordsOffset(file.field(1));
      this.buffer =
          ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, endOffset - bufferOffset)).limit(0);
    }

    @Override
    public long word(int index) {
      return rows.getLong(index * Long.BYTES);
    }

    void start() {
      file.read(PagedFileWriter.align(endOffset), rows.array(), rows.capacity());
      advance();
    }

    void advance() {
      if (buffer.remaining() < NameRecordCodec.MAX_BYTES
          && bufferOffset + buffer.limit() < endOffset) {
        bufferOffset += buffer.position();
        buffer.position(0).limit((int) Math.min(BUFFER_BYTES, endOffset - bufferOffset));
        file.read(bufferOffset, buffer.array(), buffer.limit());
      }
      if (buffer.hasRemaining()) {
        record.read(buffer);
        record.resolveSet(this);
        key = record.key();
      } else {
        key = Long.MAX_VALUE;
      }
    }
  }
}
