package io.ringstream.forest;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges runs of one partition into one, a step at a time. It keeps every record: members and paths
 * need the older entries of a label too.
 */
public final class DirectoryRunMerger implements RunMerger {
  private static final int BUFFER_RECORDS = 1024;
  private static final int STEP_RECORDS = 4_096;

  private final List<Input> inputs = new ArrayList<>();
  private final PagedFileWriter file;
  private final DirectoryRunWriter output;

  /** The merge takes ownership of the open input files, and closes them. */
  public DirectoryRunMerger(List<PagedFile> runs, PagedFileWriter file) {
    runs.forEach(run -> inputs.add(new Input(run)));
    this.file = file;
    this.output =
        new DirectoryRunWriter(
            file,
            new DirectoryPartitioner((int) runs.getFirst().field(2)),
            runs.stream().mapToLong(run -> run.field(0)).sum(),
            runs.stream().anyMatch(DirectoryRun::hasIds));
  }

  @Override
  public boolean step() {
    inputs.forEach(Input::load);
    for (int records = 0; records < STEP_RECORDS; records++) {
      Input next = inputs.getFirst();
      for (int i = 1; i < inputs.size(); i++) {
        next = inputs.get(i).key < next.key ? inputs.get(i) : next;
      }
      if (next.key == Long.MAX_VALUE) {
        output.commit();
        return true;
      }
      output.add(next.buffer, next.at);
      next.at += next.recordBytes;
      next.load();
    }
    return false;
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.file.close());
    file.close();
  }

  private static final class Input {
    final PagedFile file;
    final int recordBytes;
    final ByteBuffer buffer;
    long offset;
    long unread;
    int at;
    int end;

    /** The key of the record at {@code at}, or the largest long after the last record. */
    long key;

    Input(PagedFile file) {
      this.file = file;
      this.unread = file.field(0);
      this.offset = BucketedRun.recordsOffset(file.field(1));
      this.recordBytes = DirectoryRun.recordBytes(DirectoryRun.hasIds(file));
      // The output's records may be longer, and it then takes what follows a record as padding.
      this.buffer =
          ByteBuffer.allocate(
              (int) Math.min(unread, BUFFER_RECORDS) * DirectoryRun.recordBytes(true));
    }

    void load() {
      if (at == end && unread > 0) {
        int records = (int) Math.min(unread, BUFFER_RECORDS);
        at = 0;
        end = records * recordBytes;
        file.read(offset, buffer.array(), end);
        offset += end;
        unread -= records;
      }
      key = at == end ? Long.MAX_VALUE : DirectoryPartitioner.key(buffer.getLong(at + Long.BYTES));
    }
  }
}
