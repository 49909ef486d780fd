package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.net.Wire;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderCountsTest {
  @Test
  void countsSurviveEncoding() {
    var counts = new OrderCounts(7, 2, 1);

    assertThat(Wire.decode(Wire.encode(counts), OrderCounts.class)).isEqualTo(counts);
  }

  @Test
  void checkpointOfVersion01KeepsItsDroppedLinks() {
    byte[] stored =
        Wire.encode(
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

    assertThat(Wire.decode(stored, Checkpoint.class).counts().dropped()).isEqualTo(3);
  }
}
