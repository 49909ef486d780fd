package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StageLogsTest {
  private static final int BUNDLE_BYTES = 400_000;

  private final StageLogs logs = new StageLogs(3);

  @AfterEach
  void close() {
    logs.close();
  }

  @Test
  void aLongLogComesBackWholeInSeveralPages() {
    logs.fitInto(Long.MAX_VALUE);
    for (int sequence = 0; sequence < 7; sequence++) {
      logs.add(3, withBundle(sequence), null);
    }

    assertThat(logs.read(3, 0).isLast()).isFalse();
    assertThat(sequencesOf(3)).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void questionsAloneDoNotMakeALogGrow() {
    logs.fitInto(Long.MAX_VALUE);
    logs.add(3, withBundle(0), null);
    for (int sequence = 1; sequence < 100; sequence++) {
      logs.add(3, new StageInput(sequence, List.of(), false, false, sequence % 2 == 0), null);
    }

    assertThat(sequencesOf(3)).containsExactly(0L, 2L);
  }

  @Test
  void theOldestLogGivesWayAndIsNeverBegunAgain() {
    logs.fitInto(5 * BUNDLE_BYTES / 2);
    logs.add(3, withBundle(0), null);
    logs.add(4, withBundle(1), null);
    logs.add(4, withBundle(2), null);
    logs.add(3, withBundle(3), null);

    assertThat(logs.firstStage()).isEqualTo(4);
    assertThat(sequencesOf(3)).isEmpty();
    assertThat(sequencesOf(4)).containsExactly(1L, 2L);
  }

  private static StageInput withBundle(long sequence) {
    return new StageInput(sequence, List.of(new byte[BUNDLE_BYTES]), false, false, false);
  }

  private List<Long> sequencesOf(int stage) {
    var sequences = new ArrayList<Long>();
    for (StageLogs.Page page = logs.read(stage, 0); ; page = logs.read(stage, page.end())) {
      page.inputs().forEach(it -> sequences.add(CborCodec.decode(it, StageInput.class).sequence()));
      if (page.isLast()) {
        return sequences;
      }
    }
  }
}
