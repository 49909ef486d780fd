package io.ringstream.forest;

import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/** Writes a {@link DirectoryRun} from records that arrive in the order of their keys. */
final class DirectoryRunWriter {
  private final BucketedRunWriter run;

  DirectoryRunWriter(
      PagedFileWriter file, DirectoryPartitioner partitioning, long expectedRecords) {
    this.run =
        new BucketedRunWriter(file, partitioning, expectedRecords, DirectoryRun.RECORD_BYTES);
  }

  /** Appends the record at that offset of the buffer. */
  void add(ByteBuffer in, int at) {
    run.add(in.getLong(at), in.getLong(at + Long.BYTES), in.array(), at, DirectoryRun.RECORD_BYTES);
  }

  void commit() {
    run.commit();
  }
}
