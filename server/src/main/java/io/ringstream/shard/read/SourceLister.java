package io.ringstream.shard.read;

import io.ringstream.controller.protocol.ListSources;
import io.ringstream.model.Chunk;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers one {@link ListSources}. */
final class SourceLister {
  private static final long TURN_MILLIS = 200;
  private static final int TURN_LINKS = 65_536;
  private static final int SLICE_LINKS = 2_048;

  private final EventLoop clock;
  private final ListSources request;
  private final LinkPredicate wanted;
  private final Set<String> names = new LinkedHashSet<>();

  SourceLister(EventLoop clock, ListSources request) {
    this.clock = clock;
    this.request = request;
    this.wanted = LinkPredicate.of(request.formula());
  }

  ListSources.Sources list(CandidateReads reads, ChunkSource.Origin origin) {
    long untilMillis = clock.nowMillis() + TURN_MILLIS;
    long reached = request.from();
    long links = 0;
    do {
      var span = new PositionRange(reached, request.to());
      List<StoredChunk> chunks = reads.read(ChunkSource.DIRECT, origin, span, SLICE_LINKS);
      links += chunks.stream().mapToInt(StoredChunk::links).sum();
      reached =
          reads
              .rules()
              .applyFilterUntil(
                  () -> clock.nowMillis() > untilMillis, chunks, span, List.of(wanted), this::add);
    } while (reached < request.to()
        && links < TURN_LINKS
        && Reach.fits(names)
        && clock.nowMillis() <= untilMillis);
    return new ListSources.Sources(reached, links, List.copyOf(names));
  }

  private void add(ReadFilter.Filtered filtered) {
    Chunk chunk = filtered.chunk();
    wanted.matchesAmong(chunk, filtered.rows()).stream()
        .map(row -> chunk.src()[row])
        .distinct()
        .forEach(name -> names.add(chunk.names().text(name)));
  }
}
