package io.ringstream.forest;

import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Writes a {@link NameRun} from records that arrive in the order of their keys. */
public final class NameRunWriter {
  /**
   * It bounds the writer's memory. Names come in random order, so the largest sets are the first to
   * get rows.
   */
  private static final int MAX_ROWS = 1 << 16;

  private final PagedFileWriter file;
  private final int partitions;
  private final BucketedRunWriter run;
  private final NameRecordCodec codec = new NameRecordCodec();
  private final ByteBuffer record = ByteBuffer.allocate(NameRecordCodec.MAX_BYTES);
  private final Map<FirstSet, Integer> rows = new LinkedHashMap<>();

  /** More names than expected make lookups slower, but not wrong. */
  public NameRunWriter(
      PagedFileWriter file, DirectoryPartitioner partitioning, long expectedNames) {
    this.file = file;
    this.partitions = partitioning.partitions();
    this.run = new BucketedRunWriter(file, partitioning, expectedNames, 1);
  }

  public void add(NameRecord name) {
    long low = name.fingerprint().low();
    codec.write(record.clear(), name, run.opensBucket(low), rowOf(name.set()));
    run.add(name.fingerprint().high(), low, record.array(), 0, record.position());
  }

  public void commit() {
    long recordsEnd = run.endOffset();
    PagedFileWriter.Section table = file.section(PagedFileWriter.align(recordsEnd));
    for (FirstSet set : rows.keySet()) {
      table.putLong(set.label().high());
      table.putLong(set.label().low());
      table.putLong(set.size());
    }
    table.finish();
    run.commit(recordsEnd, rows.size());
  }

  /** A row pays only for a set that is likely to have several names in this partition. */
  private int rowOf(FirstSet set) {
    if (set.size() > 0 && set.size() <= partitions) {
      return NameRecordCodec.NO_ROW;
    }
    return rows.size() < MAX_ROWS
        ? rows.computeIfAbsent(set, _ -> rows.size())
        : rows.getOrDefault(set, NameRecordCodec.NO_ROW);
  }
}
