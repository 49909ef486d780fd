package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.codec.CborCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobMatchCountsTest {
  @Test
  void countsSurviveEncoding() {
    var counts = new JobMatchCounts(7, 2, 1);

    assertThat(CborCodec.decode(CborCodec.encode(counts), JobMatchCounts.class)).isEqualTo(counts);
  }

  @Test
  void checkpointOfVersion01KeepsItsDroppedLinks() {
    byte[] stored =
        CborCodec.encode(
            Map.of(
                "watermark",
                5,
                "positions",
                new long[] {9},
                "links",
                6,
                "dropped",
                3,
                "stages",
                List.of()));

    assertThat(CborCodec.decode(stored, RingCheckpoint.class).counts().dropped()).isEqualTo(3);
  }
}
