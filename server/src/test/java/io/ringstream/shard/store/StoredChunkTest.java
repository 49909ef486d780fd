package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static io.ringstream.shard.store.Stores.numbered;
import static java.util.Arrays.stream;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class StoredChunkTest {

  @Property(tries = 200)
  void closeSurvivorsKeepTheirPositions(@ForAll List<@LongRange(min = 7, max = 200) Long> kept) {
    assertPositionsComeBack(new TreeSet<>(kept));
  }

  @Property(tries = 200)
  void farSurvivorsKeepTheirPositions(@ForAll List<@LongRange(min = 7, max = 1L << 53) Long> kept) {
    assertPositionsComeBack(new TreeSet<>(kept));
  }

  @Property(tries = 500)
  void theQuickWayToLeaveOutAFewPositionsGivesTheSameBytes(
      @ForAll @IntRange(min = 16, max = 600) int count,
      @ForAll @Size(min = 1, max = 12) List<@IntRange(max = 599) Integer> rows) {
    var missing = new BitSet();
    rows.forEach(row -> missing.set(row % count));
    long[] kept = LongStream.range(0, count).filter(row -> !missing.get((int) row)).toArray();
    byte[] general = SurvivingPositions.encode(0, kept);

    assertThat(SurvivingPositions.encodeAllBut(count, missing).orElse(general)).isEqualTo(general);
    assertThat(SurvivingPositions.first(0, general)).isEqualTo(kept[0]);
  }

  @Property(tries = 200)
  void aChunkWithLateLinksComesBackFromItsParts(
      @ForAll @Size(min = 1, max = 6) List<@IntRange(max = 399) Integer> late,
      @ForAll @IntRange(min = 400, max = 402) int positions) {
    var links = new ChunkBuilder();
    for (int row = 0; row < 400; row++) {
      Instant time = Instant.EPOCH.plus(Duration.ofDays(late.contains(row) ? 1 : 9));
      links.add(new Link("a" + row, "b", time, "s", List.of()));
    }
    StoredChunk chunk =
        new StoredChunk(50, 50 + positions, new byte[0], PackedChunk.of(links.take()).bytes());

    ChunkParts parts = ChunkParts.of(chunk);

    assertThat(linksIn(List.of(parts.whole()))).isEqualTo(linksIn(List.of(chunk)));
    assertThat(parts.whole().span()).isEqualTo(chunk.span());
    assertThat(
            LongStream.concat(stream(parts.main().positions()), stream(parts.side().positions())))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(50, 450).boxed().toList());
  }

  @Example
  void survivorsCostAtMostOneBitAPosition() {
    StoredChunk whole = StoredChunk.dense(0, numbered(0, 4000));

    assertThat(whole.without(dropping(p -> p % 2 == 0).apply(whole)).survivors()).hasSize(501);
    assertThat(whole.without(dropping(p -> p < 2000).apply(whole)).survivors()).hasSize(5);
    assertThat(whole.without(dropping(p -> p >= 2000).apply(whole)).survivors()).isEmpty();
  }

  @Example
  void aDroppedLinkLeavesNothingInTheDictionaries() {
    StoredChunk whole = StoredChunk.dense(0, numbered(0, 3));

    Chunk rest = whole.without(dropping(p -> p != 1).apply(whole)).chunk().unpack();

    assertThat(rest.link(0)).isEqualTo(Stores.link(1));
    assertThat(rest.names().size()).isEqualTo(2);
    assertThat(rest.sensors().size()).isEqualTo(1);
    assertThat(rest.tagSets()).containsExactly(List.of());
  }

  @Example
  void aChunkCanBeSentAsPlainData() throws IOException {
    StoredChunk whole = StoredChunk.dense(10, numbered(10, 30));
    StoredChunk sent =
        whole.without(dropping(p -> p % 3 == 0).apply(whole)).within(new PositionRange(0, 25));
    var mapper = new CBORMapper();

    StoredChunk received = mapper.readValue(mapper.writeValueAsBytes(sent), StoredChunk.class);

    assertThat(received.span()).isEqualTo(new PositionRange(10, 25));
    assertThat(linksIn(List.of(received))).hasSize(10).isEqualTo(linksIn(List.of(sent)));
  }

  private static void assertPositionsComeBack(SortedSet<Long> kept) {
    long[] positions = kept.stream().mapToLong(Long::longValue).toArray();
    assertThat(
            SurvivingPositions.decode(7, SurvivingPositions.encode(7, positions), positions.length))
        .isEqualTo(positions);
  }
}
