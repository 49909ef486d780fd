package io.ringstream.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitChunkTest {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 999, 333, 17})
  void lateLinksArePackedApartAndComeBackInTheirRows(int lateEvery) {
    List<Link> links = links(lateEvery);
    PackedChunk packed = Chunks.pack(links);

    Chunk chunk = packed.unpack();

    assertThat(IntStream.range(0, chunk.size()).mapToObj(chunk::link)).isEqualTo(links);
    assertThat(IntStream.range(0, chunk.names().size()).mapToObj(chunk.names()::text))
        .doesNotHaveDuplicates();
    SplitChunk split = packed.split().orElseThrow();
    assertThat(split.lateRows().stream()).allMatch(row -> row % lateEvery == 0);
    assertThat(split.onTime().earliestMillis()).isPositive();
    StringDictionary onTime = split.onTime().unpack().names();
    assertThat(IntStream.range(0, onTime.size()).mapToObj(onTime::text)).doesNotContain("only-0");
  }

  @Test
  void aChunkWithManyLateLinksStaysWhole() {
    assertThat(Chunks.pack(links(3)).split()).isEmpty();
  }

  @Test
  void aChunkThatIsCutShortIsRefused() {
    byte[] bytes = Chunks.pack(links(333)).bytes();
    for (int length = 0; length < bytes.length; length += 7) {
      var cut = new PackedChunk(Arrays.copyOf(bytes, length));
      assertThatThrownBy(cut::unpack).isInstanceOf(IllegalArgumentException.class);
    }
  }

  private static List<Link> links(int lateEvery) {
    return IntStream.range(0, 1_000)
        .mapToObj(
            i ->
                i % lateEvery == 0
                    ? new Link(
                        "host-" + i % 9,
                        "only-" + i,
                        Instant.ofEpochSecond(-90_000 - i),
                        "slow",
                        List.of("t" + i % 2))
                    : new Link(
                        "host-" + i % 9, "only-" + i, Instant.ofEpochSecond(i), "s", List.of("t0")))
        .toList();
  }
}
