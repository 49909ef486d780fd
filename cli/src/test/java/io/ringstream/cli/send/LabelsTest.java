package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LabelsTest {
  @Test
  void twoTagsAreNotStoredAsOne() {
    assertThatThrownBy(() -> CommandLine.populateCommand(new Labels(), "--tag", "a,b"))
        .hasMessageContaining("its own --tag");
  }
}
