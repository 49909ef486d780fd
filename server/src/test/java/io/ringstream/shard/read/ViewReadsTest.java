package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.ViewScope;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views read no more than they must. */
class ViewReadsTest {
  private static final int DAYS = 37;
  private static final int LINKS_A_DAY = 100;
  private static final PositionRange ALL = new PositionRange(0, DAYS * LINKS_A_DAY);

  @TempDir private Path folder;
  private LinkStore store;

  @BeforeEach
  void saveASegmentADay() {
    store = LinkStore.open(folder, 0);
    for (int day = 0; day < DAYS; day++) {
      var link =
          new Link("a", "day-" + day, Instant.EPOCH.plus(Duration.ofDays(day)), "", List.of());
      store.append(Chunks.pack(Collections.nCopies(LINKS_A_DAY, link)));
      store.commit();
      store.closeSegment();
    }
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aViewOfTheLastDayPassesOverTheOtherDays() {
    Instant now = Instant.EPOCH.plus(Duration.ofDays(DAYS));
    var selection =
        new ViewSelection(PredicateCompiler.compile("time >= now - duration('24h')", now), 0);
    ForestGeneration view =
        ForestGeneration.empty(2, 0, 1)
            .with(new ViewScope("v", selection, 0, List.of(), List.of(), 0));
    ReadFilter filter = ReadFilter.ofView(TestMetadata.founding(1), 0, view, 0);

    try (var index = new LinkIndex(folder.resolve("index"), 0, 0)) {
      var reads = new CandidateReads(filter, store, () -> filter.viewIn(store, index));
      var origin = new ChunkSource.Origin(store, 0, 0);
      var read = new ArrayList<StoredChunk>();
      for (long at = 0; at < ALL.to(); at = read.getLast().to()) {
        read.addAll(reads.read(ChunkSource.DIRECT, origin, new PositionRange(at, ALL.to()), 1));
      }

      assertThat(read)
          .filteredOn(chunk -> chunk.links() > 0)
          .map(StoredChunk::from)
          .containsExactly(ALL.to() - LINKS_A_DAY);
    }
  }

  @Test
  void forestsShareAChunkButNotAcrossAPurge() {
    var shared = new SharedChunks(1 << 20);
    Chunk first = readFirst(shared, 0);

    assertThat(readFirst(shared, 0)).isSameAs(first);
    assertThat(readFirst(shared, 1)).isNotSameAs(first);
  }

  @Test
  void theOldestChunksGoWhenTheMemoryIsUsed() {
    var shared = new SharedChunks(16 << 10);
    Chunk first = readFirst(shared, 0);

    var rest = new PositionRange(LINKS_A_DAY, ALL.to());
    shared
        .read(new ChunkSource.Origin(store, 0, 0), rest, Integer.MAX_VALUE)
        .forEach(shared::unpack);

    assertThat(readFirst(shared, 0)).isNotSameAs(first);
  }

  private Chunk readFirst(SharedChunks shared, int purgedThrough) {
    return shared.unpack(
        shared.read(new ChunkSource.Origin(store, 0, purgedThrough), ALL, 1).getFirst());
  }
}
