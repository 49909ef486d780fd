package io.ringstream.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.GraphExport;
import io.ringstream.metadata.FeedCursor;
import io.ringstream.metadata.StoredExport;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreFailuresTest {
  private final StoreFailures failures = new StoreFailures();

  @Test
  void aShardsFailuresAddUpWhileTheNodeTriesOtherShardsInBetween() {
    assertThat(failures.failedForMillis(inBuild(7), 0, 1_000)).isZero();
    assertThat(failures.failedForMillis(inBuild(7), 1, 6_000)).isZero();

    assertThat(failures.failedForMillis(inBuild(7), 0, 17_000)).isEqualTo(16_000);
  }

  @Test
  void aSuccessOrAnotherBuildBeginsAnew() {
    failures.failedForMillis(inBuild(7), 0, 1_000);
    failures.succeeded();
    assertThat(failures.failedForMillis(inBuild(7), 0, 20_000)).isZero();

    assertThat(failures.failedForMillis(inBuild(8), 0, 40_000)).isZero();
  }

  private static StoredExport inBuild(long build) {
    var attempt =
        new StoredExport.Attempt(build, 1, new FeedCursor(1, null, List.of(), null), 0, 0);
    return new StoredExport(
        "e",
        "file:///lake",
        null,
        GraphExport.Format.CSV,
        "desk",
        StoredExport.Phase.BUILDING,
        0,
        attempt,
        null);
  }
}
