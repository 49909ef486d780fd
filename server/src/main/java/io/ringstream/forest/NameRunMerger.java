package io.ringstream.forest;

import io.ringstream.forest.NameRecordCodec.SetRows;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Merges {@link NameRun}s of consecutive eras. No name is in two of them. */
public final class NameRunMerger implements RunMerger {
  private static final int BUFFER_BYTES = 48 * 1024;
  private static final int STEP_RECORDS = 8_192;
  private static final int INPUT_BITS = Long.SIZE - 1 - DirectoryPartitioner.KEY_BITS;
  private static final long ENDED = Long.MAX_VALUE;
  private static final int UNMAPPED = NameRecordCodec.NO_ROW - 1;

  private final List<Input> inputs;

  /**
   * A tournament, in which each node has the lesser of its two children. A leaf is the key of an
   * input's record, and that input's number.
   */
  private final long[] least;

  private final PagedFileWriter file;
  private final NameRunWriter output;
  private boolean started;

  public NameRunMerger(List<PagedFile> runs, PagedFileWriter file) {
    this.inputs = runs.stream().map(Input::new).toList();
    this.least = new long[2 * runs.size()];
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
      Arrays.fill(least, ENDED);
      for (int input = 0; input < inputs.size(); input++) {
        inputs.get(input).start();
        advance(input);
      }
      started = true;
    }
    for (int records = 0; records < STEP_RECORDS && least[1] != ENDED; records++) {
      int input = (int) least[1] & ((1 << INPUT_BITS) - 1);
      inputs.get(input).copyTo(output);
      advance(input);
    }
    if (least[1] == ENDED) {
      output.commit();
      return true;
    }
    return false;
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.file.close());
    file.close();
  }

  private void advance(int input) {
    Input source = inputs.get(input);
    long winner = source.advance() ? source.record.key() << INPUT_BITS | input : ENDED;
    int node = inputs.size() + input;
    for (; node > 1; node /= 2) {
      least[node] = winner;
      winner = Math.min(winner, least[node ^ 1]);
    }
    least[node] = winner;
  }

  private static final class Input implements SetRows {
    final PagedFile file;
    final NameRecordCodec record = new NameRecordCodec();
    private final ByteBuffer rows;

    /** For each of its rows, the output's. */
    private final int[] outputRows;

    private final ByteBuffer buffer;
    private final long endOffset;
    private long bufferOffset;
    private int buffered;

    Input(PagedFile file) {
      this.file = file;
      this.outputRows = new int[(int) file.field(NameRun.ROWS_FIELD)];
      this.rows = ByteBuffer.allocate(outputRows.length * WORDS * Long.BYTES);
      this.endOffset = file.field(NameRun.RECORDS_END_FIELD);
      this.bufferOffset = BucketedRun.recordsOffset(file.field(1));
      this.buffer =
          ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, endOffset - bufferOffset) + Long.BYTES);
      Arrays.fill(outputRows, UNMAPPED);
    }

    @Override
    public long word(int index) {
      return rows.getLong(index * Long.BYTES);
    }

    void start() {
      file.read(PagedFileWriter.align(endOffset), rows.array(), rows.capacity());
    }

    /** Returns false after the last record. */
    boolean advance() {
      if (buffered - buffer.position() < NameRecordCodec.MAX_BYTES && !refill()) {
        return false;
      }
      record.skim(buffer);
      return true;
    }

    void copyTo(NameRunWriter output) {
      int row = record.row();
      if (row != NameRecordCodec.NO_ROW && outputRows[row] < 0) {
        record.resolveSet(this);
        outputRows[row] = outputRows[row] == UNMAPPED ? record.rowIn(output) : outputRows[row];
      }
      output.addCopy(record, row == NameRecordCodec.NO_ROW ? row : outputRows[row]);
    }

    private boolean refill() {
      if (bufferOffset + buffered < endOffset) {
        bufferOffset += buffer.position();
        buffered = (int) Math.min(BUFFER_BYTES, endOffset - bufferOffset);
        file.read(bufferOffset, buffer.array(), buffered);
        buffer.position(0);
      }
      return buffer.position() < buffered;
    }
  }
}
