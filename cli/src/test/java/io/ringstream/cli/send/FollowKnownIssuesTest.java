package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of {@code send --follow}. */
class FollowKnownIssuesTest extends FollowedLogFixture {
  @Test
  @ExpectedToFail("Only the log's folder and those just below it are searched")
  void missedFileThatAloneWentFarAwayStopsTheCommand() throws IOException {
    write("a b\n");
    read();
    rename("log.1");
    write("c d\n");
    rename("far/away/log.1");
    restart();

    assertThatThrownBy(this::read).hasMessageContaining("--rotated");
  }

  @Test
  @ExpectedToFail("For any file but the last one read, --resume-at assumes logrotate's order")
  void resumingAmongNumbersThatCountUpSendsTheHigherOnes() throws IOException {
    for (int day = 1; day <= 3; day++) {
      append("log." + day, "day " + day + "\n");
    }
    restartAt("log.2");

    assertThat(read()).containsExactly("day 2", "day 3");
  }

  @Test
  @ExpectedToFail("No file is left that shows that the numbers count up")
  void changingEveryOldRotationStopsTheCommand() throws IOException {
    append("up.1", "before start\n");
    follow("up");
    write("a b\n");
    read();
    rename("up.2");
    stamp(dir.resolve("up.1"));
    restart();

    assertThatThrownBy(this::read).hasMessageContaining("--resume-at");
  }

  @Test
  @ExpectedToFail("A copy that was made between two runs is taken for the renamed log")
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
