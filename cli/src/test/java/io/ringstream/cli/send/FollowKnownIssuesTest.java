package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of {@code send --follow}. */
class FollowKnownIssuesTest extends FollowedLogFixture {
  @Test
  @ExpectedToFail(
      value = "A copy that was made between two runs is taken for the renamed log",
      withExceptions = AssertionError.class)
  void whatIsAddedToACopyMadeBetweenRunsIsNoLateLine() throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.1");
    write("c d\n");
    restart();
    read();
    append("log.1", "c d\n");

    assertThat(read()).isEmpty();
  }
}
