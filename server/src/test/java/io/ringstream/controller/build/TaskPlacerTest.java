package io.ringstream.controller.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.BuildMessages.TaskId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TaskPlacerTest {
  private static final TaskId FIRST = new TaskId(2, 1, 0, 0);
  private static final TaskId SECOND = new TaskId(2, 1, 1, 0);

  @Test
  void aNodeTakesItsOwnTaskBeforeThatOfABusyOne() {
    var busy = new TaskId(2, 1, 3, 0);

    assertThat(place(List.of(FIRST, SECOND, busy), running(0, busy, 0), idle(1), idle(2)))
        .isEqualTo(Map.of(0, busy, 1, SECOND, 2, FIRST));
  }

  @Test
  void aTaskIsRepeatedOnlyIfItIsStalledOrItsNodeIsSlow() {
    var stalled = running(0, FIRST, TaskPlacer.DUPLICATE_AFTER_MILLIS);
    var slow = new TaskPlacer.Slot(0, true, Optional.of(FIRST), 0);

    assertThat(place(List.of(FIRST), running(0, FIRST, 0), idle(1))).containsOnlyKeys(0);
    assertThat(place(List.of(FIRST), stalled, idle(1), idle(2))).containsOnlyKeys(0, 1);
    assertThat(place(List.of(FIRST), slow, idle(1), idle(2))).containsOnlyKeys(0, 1);
  }

  @Test
  void aStalledTaskKeepsItsNodeForAWhile() {
    List<TaskId> due = List.of(FIRST, SECOND);

    assertThat(place(due, running(0, FIRST, TaskPlacer.REPLACE_AFTER_MILLIS - 1)))
        .containsEntry(0, FIRST);
    assertThat(place(due, running(0, FIRST, TaskPlacer.REPLACE_AFTER_MILLIS)))
        .containsEntry(0, SECOND);
  }

  private static Map<Integer, TaskId> place(List<TaskId> due, TaskPlacer.Slot... slots) {
    return TaskPlacer.place(
        due,
        List.of(slots),
        id -> List.of(id.task() % 3, (id.task() + 1) % 3, (id.task() + 2) % 3));
  }

  private static TaskPlacer.Slot running(int node, TaskId task, long stalledMillis) {
    return new TaskPlacer.Slot(node, false, Optional.of(task), stalledMillis);
  }

  private static TaskPlacer.Slot idle(int node) {
    return new TaskPlacer.Slot(node, false, Optional.empty(), 0);
  }
}
