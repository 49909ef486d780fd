package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static io.ringstream.shard.store.Stores.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.ringstream.model.Chunk;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class StoredChunkTest {

  @Property(tries = 200)
  void closeSurvivorsKeepTheirPositions(@ForAll List<@LongRange(min = 7, max = 200) Long> kept) {
    assertPositionsComeBack(new TreeSet<>(kept));
  }

  @Property(tries = 200)
  void farSurvivorsKeepTheirPositions(@ForAll List<@LongRange(min = 7, max = 1L << 53) Long> kept) {
    assertPositionsComeBack(new TreeSet<>(kept));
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
