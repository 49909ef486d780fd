package io.ringstream.shard.scan;

import io.ringstream.api.Link;
import io.ringstream.model.LinkAddress;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindLinksAt;
import io.ringstream.shard.scan.ScanMessages.FoundLinksAt;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Serves {@link FindLinksAt}, a chunk at a time. */
final class FindLinksAtTask implements ScanTask<FoundLinksAt> {
  private final ScopedLinkSource source;
  private final long[] positions;
  private final Map<Long, Link> links = new TreeMap<>();
  private int read;

  FindLinksAtTask(ScopedLinkSource source, FindLinksAt request) {
    this.source = source;
    this.positions = request.positions();
  }

  @Override
  public boolean isDone() {
    return read == positions.length;
  }

  @Override
  public void step() {
    long from = positions[read];
    long end = from + 1;
    for (StoredChunk stored : source.reader().read(new PositionRange(from, end), 1)) {
      Rows rows =
          source.slice(stored, new PositionRange(from, positions[positions.length - 1] + 1)).rows();
      if (rows != null) {
        rows.rows().stream()
            .filter(row -> Arrays.binarySearch(positions, rows.positions()[row]) >= 0)
            .forEach(
                row ->
                    links.put(
                        LinkAddress.of(source.scope().shard(), rows.positions()[row]),
                        rows.chunk().link(row)));
        end = Math.max(end, rows.end());
      }
    }
    while (!isDone() && positions[read] < end) {
      read++;
    }
  }

  @Override
  public FoundLinksAt result() {
    return new FoundLinksAt(links, read);
  }
}
