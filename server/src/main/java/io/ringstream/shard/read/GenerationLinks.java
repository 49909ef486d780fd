package io.ringstream.shard.read;

import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.model.Chunk;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Consecutive stored links of one shard, and the jobs through which a generation sees them. */
public final class GenerationLinks {
  private final EventLoop clock;
  private final ReadFilter rules;
  private final PositionRange span;
  private final List<StoredChunk> chunks;
  private final ChunkSource source;
  private final @Nullable RefoldedLinks refolded;

  /** Reads this node's replicas. Any thread may call. */
  public interface Reader {
    /**
     * The start of the span. It declines if this node lacks the generation or those links.
     *
     * @param reach of the links that an earlier table of pairs covers, only these are passed on.
     *     Null stands for all.
     */
    GenerationLinks read(
        long generation, int shard, PositionRange span, int maxLinks, @Nullable Reach reach);

    default GenerationLinks read(long generation, int shard, PositionRange span, int maxLinks) {
      return read(generation, shard, span, maxLinks, null);
    }
  }

  /** Takes the rows of a chunk that are part of the graph, with the positions of all its rows. */
  public interface RowConsumer {
    void add(Chunk chunk, BitSet rows, long[] positions);
  }

  /**
   * What the links before {@code reached} came to.
   *
   * @param links those that survive, muted or not, less those that an earlier table of pairs has
   *     counted. That may be negative.
   */
  public record Totals(long reached, long links, JobMatchCounts counts) {}

  GenerationLinks(
      EventLoop clock,
      ReadFilter rules,
      PositionRange span,
      List<StoredChunk> chunks,
      ChunkSource source,
      @Nullable RefoldedLinks refolded) {
    this.refolded = refolded;
    this.source = source;
    this.clock = clock;
    this.rules = rules;
    this.span = span;
    this.chunks = chunks;
  }

  int storedLinks() {
    return chunks.stream().mapToInt(StoredChunk::links).sum();
  }

  /** Applies the jobs. If their predicates are costly, it stops before the last link. */
  public Totals filterInto(RowConsumer graph) {
    var links = new LongAdder();
    var counts = new ArrayList<JobMatchCounts>();
    long reached =
        rules.applyFilterBriefly(
            clock,
            source,
            chunks,
            span,
            filtered -> {
              BitSet rows = rules.unmuted(filtered);
              graph.add(
                  filtered.chunk(),
                  refolded == null ? rows : refolded.among(filtered, rows),
                  filtered.positions());
              links.add(
                  refolded == null
                      ? filtered.rows().cardinality()
                      : -refolded.dropped(filtered.counts()));
              counts.add(filtered.counts());
            });
    return new Totals(reached, links.sum(), JobMatchCounts.sum(counts));
  }
}
