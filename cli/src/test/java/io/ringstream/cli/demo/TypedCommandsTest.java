package io.ringstream.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.cli.terminal.Exit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class TypedCommandsTest {
  private final Queue<Integer> exitCodes = new ArrayDeque<>();
  private final List<String> printed = new ArrayList<>();

  @Test
  void aQuestionThatTimesOutIsSkipped() {
    exitingWith(true, Exit.UNAVAILABLE).ask("path", "a", "b");

    assertThat(printed).hasSize(2).last().asString().contains("goes on without");
  }

  @Test
  void aChangeIsRepeatedUntilTheClusterIsBack() {
    exitingWith(true, Exit.UNAVAILABLE, Exit.UNAVAILABLE, Exit.OK).change("cut");

    assertThat(exitCodes).isEmpty();
  }

  @Test
  void ctrlCEndsTheRepeats() {
    assertThatThrownBy(() -> exitingWith(true, Exit.UNAVAILABLE, Exit.INTERRUPTED).change("cut"))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void withoutAReaderAnUnavailableClusterEndsTheDemo() {
    assertThatThrownBy(() -> exitingWith(false, Exit.UNAVAILABLE).ask("alerts"))
        .hasMessageContaining("cannot go on");
  }

  private TypedCommands exitingWith(boolean hasReader, Integer... codes) {
    exitCodes.addAll(List.of(codes));
    return new TypedCommands(_ -> exitCodes.remove(), printed::add, hasReader);
  }
}
