package io.ringstream.forest;

import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/** Writes a {@link DirectoryRun} from records that arrive in the order of their keys. */
final class DirectoryRunWriter {
  private final BucketedRunWriter run;
  private final boolean hasIds;

  DirectoryRunWriter(
      PagedFileWriter file,
      DirectoryPartitioner partitioning,
      long expectedRecords,
      boolean hasIds) {
    this.hasIds = hasIds;
    this.run =
        new BucketedRunWriter(
            file, partitioning, expectedRecords, DirectoryRun.recordBytes(hasIds));
  }

  /** Appends the record at that offset of the buffer. */
  void add(ByteBuffer in, int at) {
    run.add(
        in.getLong(at),
        in.getLong(at + Long.BYTES),
        in.array(),
        at,
        DirectoryRun.recordBytes(hasIds));
  }

  void commit() {
    run.commit(hasIds ? 1 : 0);
  }
}
