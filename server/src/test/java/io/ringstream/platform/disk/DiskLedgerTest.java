package io.ringstream.platform.disk;

import static io.ringstream.platform.disk.DiskLedger.Priority.BACKGROUND;
import static io.ringstream.platform.disk.DiskLedger.Priority.FOREST;
import static io.ringstream.platform.disk.DiskLedger.Priority.JOURNAL;
import static io.ringstream.platform.disk.DiskLedger.Priority.PURGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.disk.DiskLedger.Limits;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A disk with 1,000 bytes unused, 120 of them kept for a cut, a margin of 160 and ballast of 50.
 */
class DiskLedgerTest implements Ballast {
  private static final Limits LIMITS = new Limits(880, 160, 60);

  private long unusedBytes = 1_000;
  private long ballastBytes = 50;
  private final DiskLedger ledger = new DiskLedger(() -> unusedBytes, this);

  @BeforeEach
  void measure() {
    ledger.measure(() -> LIMITS);
  }

  @Test
  void roomForAWriteThatIsUnderWayIsNotGivenAgain() {
    Reservation gap = ledger.tryReserve(BACKGROUND, 600).orElseThrow();
    assertThat(ledger.tryReserve(JOURNAL, 600)).isEmpty();

    gap.close();
    gap.close();

    assertThat(ledger.tryReserve(JOURNAL, 600)).isPresent();
    assertThat(ledger.tryReserve(JOURNAL, 600)).isEmpty();
  }

  @Test
  void eachPriorityLeavesSomeRoomToTheNextAndNoneTakesTheLastBytes() {
    assertThat(Stream.of(BACKGROUND, FOREST, JOURNAL, PURGE).map(ledger::availableBytes))
        .containsExactly(800L, 940L, 960L, 990L);
  }

  @Test
  void whatHasBeenWrittenCountsOnce() {
    Reservation merge = ledger.tryReserve(FOREST, 600).orElseThrow();

    unusedBytes -= 400;
    merge.noteWritten(400);

    assertThat(ledger.availableBytes(FOREST)).isEqualTo(340);
  }

  @Test
  void backgroundWritesCountAgainstTheLimitUntilAMeasurementBeginsAfterThem() {
    Reservation gap = ledger.tryReserve(BACKGROUND, 600).orElseThrow();
    assertThat(ledger.backgroundBytes()).isEqualTo(600);
    ledger.measure(
        () -> {
          gap.close();
          return LIMITS;
        });
    assertThat(ledger.availableBytes(BACKGROUND)).isEqualTo(200);

    measure();

    assertThat(ledger.availableBytes(BACKGROUND)).isEqualTo(800);
  }

  @Test
  void onlyAPurgeTakesTheBallastAndOnlyIfThatIsEnough() {
    assertThat(ledger.tryReserve(JOURNAL, 970)).isEmpty();
    assertThat(ledger.tryReserve(PURGE, 1_041)).isEmpty();
    assertThat(isReleased()).isFalse();

    ledger.tryReserve(PURGE, 1_040).orElseThrow().close();

    assertThat(isReleased()).isTrue();
    assertThat(ledger.tryReserve(JOURNAL, 1)).isEmpty();
  }

  @Override
  public long bytes() {
    return ballastBytes;
  }

  @Override
  public boolean isReleased() {
    return ballastBytes == 0;
  }

  @Override
  public void release() {
    unusedBytes += ballastBytes;
    ballastBytes = 0;
  }
}
