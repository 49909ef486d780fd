package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  @Test
  void aCursorExpiresWhenLinksAreGivenUpAfterItsExport() {
    ClusterMetadata whole = TestMetadata.laidOut(3, 0);
    var placement = whole.placements().placement(0);
    ClusterMetadata lossy =
        whole.withPlacement(0, placement.in(placement.epoch().after(ShardGap.hole(0, 5, 9, 20))));

    assertThat(exportedAt(19).hasExpired(whole)).isFalse();
    assertThat(exportedAt(19).hasExpired(lossy)).isTrue();
    assertThat(exportedAt(21).hasExpired(lossy)).isFalse();
    assertThat(VanishedLinks.countAfter(lossy, 19)).isEqualTo(VanishedLinks.UNKNOWN);
  }

  private static FeedCursor exportedAt(long watermark) {
    return new FeedCursor(watermark, null, List.of(), null);
  }
}
