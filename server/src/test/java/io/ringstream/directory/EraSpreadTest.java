package io.ringstream.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.TestMetadata;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EraSpreadTest {
  private final EraSpread spread = new EraSpread();
  private ClusterMetadata metadata = TestMetadata.laidOutWithHome(3, 0);

  @BeforeEach
  void beginTheRingEpoch() {
    see(0, 0, 0);
  }

  @Test
  void anEraGetsAQuarterOfItsTimeUpToALimit() {
    assertThat(see(1, 0, 2_000)).isEqualTo(500);
    assertThat(see(1, 0, 2_100)).isEqualTo(500);
    assertThat(spread.millisAt(0.5)).isEqualTo(2_250);
    see(1, 1, 2_600);

    assertThat(see(2, 1, 60_000)).isEqualTo(EraSpread.MAX_MILLIS);
  }

  @Test
  void aRingThatIsBehindDoesNotWait() {
    see(1, 0, 2_000);

    assertThat(see(2, 0, 4_000)).isZero();
  }

  @Test
  void aNodeThatIsStoppingEndsTheWait() {
    see(1, 0, 2_000);
    metadata = metadata.withStopping(List.of(1));

    assertThat(see(1, 0, 2_100)).isZero();
  }

  private long see(int sealed, int retired, long nowMillis) {
    ForestGeneration known = metadata.forests().serving();
    ForestGeneration next =
        known.with(known.directory().withSealed(sealed).withRetired(retired, known.ringEpoch()));
    spread.update(metadata.with(next), next, nowMillis);
    return spread.millis();
  }
}
