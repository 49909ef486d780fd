package io.ringstream.forest.bulk;

import io.ringstream.model.Chunk;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.util.Arrays;

/**
 * Sorts the rows of one shard by position, so that one pass over its links gives them their names.
 * Whenever it {@link #needsNames}, the caller must give it those links before it calls {@link
 * #work} again.
 */
public final class ExportTask extends PartitionTask {
  private static final int WIDTH = Channel.ROWS.width;
  private static final int ROWS_AT_ONCE = 4_096;

  private final RecordSorter sorted;
  private final long[] unnamed = new long[ROWS_AT_ONCE * WIDTH];
  private int from;
  private int to;

  /** Takes an entity. */
  public interface Rows {
    void add(String name, Label group, long size);
  }

  public ExportTask(BuildSpec spec, int shard, TaskOutput output) {
    super(new TaskContext(spec, shard, output));
    var keys = new RecordSorter.Keys(1, 0, LinkEnd.source(shard, spec.positions().get(shard)));
    sorted = collectSorted(Channel.ROWS, context.newSorter(WIDTH, keys, 6));
  }

  @Override
  boolean advance() {
    if (!sorted.hasRecord()) {
      return false;
    }
    for (int word = 0; word < WIDTH; word++) {
      unnamed[to++] = sorted.get(word);
    }
    sorted.advance();
    if (to == unnamed.length) {
      endSlice();
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    return TaskSummary.ofRound(sorted.records(), 0, 0, 0);
  }

  public boolean needsNames() {
    return from < to;
  }

  public long firstNeeded() {
    return positionAt(from);
  }

  public long lastNeeded() {
    return positionAt(to - WIDTH);
  }

  /** Names the next rows, as far as that chunk has their links. */
  public void name(Chunk chunk, long[] positions, Rows rows) {
    for (; from < to; from += WIDTH) {
      int link = Arrays.binarySearch(positions, 0, chunk.size(), positionAt(from));
      if (link < 0) {
        return;
      }
      int name = (LinkEnd.isDst(unnamed[from]) ? chunk.dst() : chunk.src())[link];
      rows.add(
          chunk.names().text(name),
          new Label(unnamed[from + 2], unnamed[from + 1]),
          unnamed[from + 3]);
    }
    from = 0;
    to = 0;
  }

  private long positionAt(int offset) {
    return LinkAddress.position(LinkEnd.address(unnamed[offset]));
  }
}
