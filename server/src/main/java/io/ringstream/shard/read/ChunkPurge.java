package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.model.PackedChunk;
import io.ringstream.shard.index.DroppedLinks;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out what a purge stores in place of one chunk. Costly rules take several turns. */
public final class ChunkPurge {
  private final ReadFilter rules;
  private final StoredChunk stored;
  private final BitSet kept = new BitSet();
  private final List<ReadFilter.Addition> added = new ArrayList<>();
  private @Nullable Chunk links;
  private long reached;

  public ChunkPurge(ReadFilter rules, StoredChunk stored) {
    this.rules = rules;
    this.stored = stored;
    reached = stored.from();
  }

  /** Applies the rules to some more links. True once it has got through all. */
  public boolean takeTurn() {
    if (links == null) {
      PackedChunk packed = stored.chunk();
      if (stored.links() == 0
          || !rules.mayChange(stored.from(), packed.earliestMillis(), packed.latestMillis())) {
        return true;
      }
      links = packed.unpack();
    }
    var rest = new PositionRange(reached, stored.to());
    ReadFilter.Filtered part =
        rules.applyFilter(
            stored, links, rules.oneTurnOf(stored, links, rest, List.of()), added::add);
    kept.or(part.rows());
    reached = part.end();
    return reached == stored.to();
  }

  public void addDroppedTo(DroppedLinks dropped) {
    if (links != null) {
      dropped.add(links, stored.positions(), droppedRows());
    }
  }

  /** The chunk itself, if nothing changes. */
  public List<StoredChunk> result() {
    Chunk tagged = links;
    if (tagged == null) {
      return List.of(stored);
    }
    if (added.isEmpty()) {
      return List.of(stored.without(droppedRows()));
    }
    for (ReadFilter.Addition addition : added) {
      tagged = MaterializedTags.add(tagged, addition.rows(), addition.order(), addition.tag());
    }
    return stored.rewrittenAs(tagged, kept);
  }

  private BitSet droppedRows() {
    var rows = (BitSet) kept.clone();
    rows.flip(0, stored.links());
    return rows;
  }
}
