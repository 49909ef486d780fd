package io.ringstream.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Roll;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodesCommandTest {
  @Test
  void aReplacementThatCouldNotFinishIsRefusedBeforeItBegins() {
    assertThatThrownBy(() -> NodesCommand.requireEnoughLeft(working(1), 0, 9))
        .hasMessageContaining("too few");
    assertThatThrownBy(() -> NodesCommand.requireEnoughLeft(working(3), 0, 2))
        .hasMessageContaining("too few");
    assertThatCode(() -> NodesCommand.requireEnoughLeft(working(3), 0, 9))
        .doesNotThrowAnyException();
  }

  private static Roll working(int nodes) {
    return new Roll(
        IntStream.range(0, nodes)
            .mapToObj(id -> new Roll.Node(id, "host:1:2", Roll.State.WORKING, true, 1))
            .toList());
  }
}
