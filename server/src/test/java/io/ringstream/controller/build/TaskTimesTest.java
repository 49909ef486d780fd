package io.ringstream.controller.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.BuildMessages.TaskId;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TaskTimesTest {
  private static final TaskId TASK = new TaskId(2, 1, 0, 0);

  private final TaskTimes times = new TaskTimes();

  @Test
  void aTaskIsOverdueByTheMedianOfItsOwnStep() {
    LongStream.of(60_000, 1_000, 10_000).forEach(millis -> times.finished(TASK, millis));

    assertThat(times.isOverdue(TASK, 14_999)).isFalse();
    assertThat(times.isOverdue(TASK, 15_000)).isTrue();
    assertThat(times.isOverdue(new TaskId(2, 2, 0, 0), 100_000)).isFalse();
  }

  @Test
  void aShortTaskIsNeverOverdue() {
    times.finished(TASK, 1);

    assertThat(times.isOverdue(TASK, TaskTimes.MIN_MILLIS - 1)).isFalse();
  }
}
