package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendPacerTest {
  private final AppendPacer pacer = new AppendPacer(25, 3);

  @Test
  void aLoneSenderWaitsOnlyForTheInterval() {
    pacer.noteAppend(1_000, 1);
    pacer.noteFirstRequest(1_020);

    assertThat(pacer.delayMillis(1_020, false)).isEqualTo(5);
  }

  @Test
  void entriesThatServeManyAreFurtherApart() {
    pacer.noteAppend(1_000, 3);

    assertThat(pacer.delayMillis(1_000, false)).isEqualTo(AppendPacer.BUSY_INTERVAL_MILLIS);
  }

  @Test
  void aShortageOfCpuDelaysEntriesOfManyButNotALoneSender() {
    pacer.noteAppend(1_000, 1);
    assertThat(pacer.delayMillis(1_000, true)).isEqualTo(25);

    pacer.noteAppend(1_025, 3);
    assertThat(pacer.delayMillis(1_025, true)).isEqualTo(AppendPacer.STRAINED_INTERVAL_MILLIS);
  }

  @Test
  void theFirstRequestOfTheNextBurstLingersForTheRest() {
    pacer.noteAppend(1_000, 3);
    pacer.noteFirstRequest(1_200);

    assertThat(pacer.delayMillis(1_200, false)).isEqualTo(AppendPacer.LINGER_MILLIS);
  }

  @Test
  void nothingWaitsOnceTheBurstsHaveEnded() {
    pacer.noteAppend(0, 3);
    pacer.noteFirstRequest(AppendPacer.RECENT_MILLIS);

    assertThat(pacer.delayMillis(AppendPacer.RECENT_MILLIS, false)).isZero();
  }
}
