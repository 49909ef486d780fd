package io.ringstream.controller.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.metadata.JobMatchCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputLocationsTest {
  private final OutputLocations locations = new OutputLocations();

  @Test
  void aNodeThatKeepsLosingOutputsGetsTasksOnlyIfNoOtherCan() {
    for (int step = 0; step < 3; step++) {
      assertThat(locations.reliableAmong(List.of(0, 1))).containsExactly(0, 1);
      locations.add(0, outputOf(step));
      locations.replace(0, List.of(), _ -> false);
    }

    assertThat(locations.reliableAmong(List.of(0, 1))).containsExactly(1);
    assertThat(locations.reliableAmong(List.of(0))).containsExactly(0);
  }

  @Test
  void outputsThatAreKeptOrRightlyDeletedDoNotCountAsLost() {
    for (int step = 1; step < 10; step++) {
      locations.add(0, outputOf(step));
      locations.replace(0, List.of(outputOf(0)), id -> id.step() > 0);
    }

    assertThat(locations.reliableAmong(List.of(0, 1))).containsExactly(0, 1);
  }

  @Test
  void aNodeThatHandsOverTheSameFilesAgainAndAgainLosesItsTasks() {
    for (int round = 0; round < 4; round++) {
      assertThat(locations.reliableAmong(List.of(0, 1))).containsExactly(0, 1);
      locations.handedOver(0, outputOf(9).result());
      locations.handedOver(1, outputOf(round).result());
    }

    assertThat(locations.reliableAmong(List.of(0, 1))).containsExactly(1);
  }

  private static StoredOutput outputOf(int step) {
    var result =
        new TaskResult(
            new TaskId(1, step, 0, 0),
            0,
            new TaskSummary(0, 0, 0, 0, 0, List.of()),
            0,
            JobMatchCounts.NONE,
            List.of());
    return new StoredOutput(result, List.of(), false);
  }
}
