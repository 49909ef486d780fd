package io.ringstream.shard.read;

import com.google.common.base.Suppliers;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SpanList;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads only the chunks that may have a link that a generation wants. Any thread may call. */
final class CandidateReads {
  /** After so many steps of the search, a read returns what it has. */
  private static final int MAX_STEPS = 32;

  private final ReadFilter rules;
  private final LinkStore store;
  private final Supplier<Pushdown> pushdown;
  private PositionRange judged = new PositionRange(0, 0);
  private SpanList candidates = new SpanList();

  CandidateReads(ReadFilter rules, LinkStore store, Supplier<Pushdown> wanted) {
    this.rules = rules;
    this.store = store;
    pushdown = Suppliers.memoize(wanted::get);
  }

  ReadFilter rules() {
    return rules;
  }

  /** As {@link ChunkSource#read}, with vacant chunks in place of those that it passes over. */
  List<StoredChunk> read(
      ChunkSource source, ChunkSource.Origin origin, PositionRange span, int maxLinks) {
    var chunks = new ArrayList<StoredChunk>();
    long reached = span.from();
    int links = 0;
    for (int step = 0; step < MAX_STEPS && reached < span.to() && links < maxLinks; step++) {
      PositionRange next = nextToRead(new PositionRange(reached, span.to()));
      if (next.from() > reached) {
        chunks.add(StoredChunk.vacant(new PositionRange(reached, next.from())));
        reached = next.from();
      }
      if (next.length() > 0) {
        List<StoredChunk> read;
        try {
          read = source.read(origin, next, maxLinks - links);
        } catch (RpcException _) {
          break;
        }
        chunks.addAll(read);
        links += read.stream().mapToInt(StoredChunk::links).sum();
        reached = read.getLast().to();
        if (reached < next.to()) {
          break;
        }
      }
    }
    return chunks.isEmpty() ? source.read(origin, span, maxLinks) : chunks;
  }

  /** No wanted link lies in the span before the result, which may be empty. */
  private synchronized PositionRange nextToRead(PositionRange span) {
    // The newest links have no summary, and a live view must not wait for a search.
    long closedEnd = store.closedEnd();
    if (span.from() >= closedEnd) {
      return span;
    }
    if (!judged.contains(span.from())) {
      var found = new SpanList();
      try {
        long end = pushdown.get().addCandidates(new PositionRange(span.from(), closedEnd), found);
        judged = new PositionRange(span.from(), end);
        candidates = found;
      } catch (MissingLinksException _) {
        return span;
      }
    }
    return candidates.firstIn(new PositionRange(span.from(), Math.min(span.to(), judged.to())));
  }
}
