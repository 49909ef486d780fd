package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NumberingTest extends FollowedLogFixture {
  @ParameterizedTest
  @CsvSource({
    "log.2, HIGHEST_IS_NEWEST, day 3",
    "log.2:1, HIGHEST_IS_NEWEST, day 3",
    "log.2, LOWEST_IS_NEWEST, day 1"
  })
  void resumingAmongNumbersThatSeemToCountUpFollowsTheStatedOrder(
      String point, Numbering stated, String next) throws IOException {
    for (int day = 1; day <= 3; day++) {
      append("log." + day, "day " + day + "\n");
    }
    restartAt(point);
    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");

    numbering = stated;
    restartAt(point);

    assertThat(read()).containsExactly("day 2", next);
  }

  @Test
  void changingEveryOldRotationStopsTheCommand() throws IOException {
    numbering = Numbering.HIGHEST_IS_NEWEST;
    rotateUpwards();
    stamp(dir.resolve("up.1"));
    restart();

    assertThatThrownBy(this::read).hasMessageContaining("--resume-at");
  }

  @Test
  void numbersThatCountUpStopTheCommandUntilThatIsStated() throws IOException {
    rotateUpwards();
    write("c d\n");
    rename("up.3");
    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");

    numbering = Numbering.HIGHEST_IS_NEWEST;
    restart();

    assertThat(read()).containsExactly("c d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changingEveryOldRotationDoesNotPassForLogrotatesOrder(boolean missesOne) throws IOException {
    rotateUpwards();
    write("c d\n");
    if (missesOne) {
      rename("up.3");
    }
    stamp(dir.resolve("up.1"));
    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");
    restart();
    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");

    numbering = Numbering.HIGHEST_IS_NEWEST;
    restartAt("up.2");

    assertThat(read()).containsExactly("c d");
  }

  @Test
  void changingTheLastNumberOfACycleStopsTheCommand() throws IOException {
    numbering = Numbering.HIGHEST_IS_NEWEST;
    append("up.3", "last cycle\n");
    rotateUpwards();
    stamp(dir.resolve("up.3"));
    write("c d\n");
    restart();
    assertThatThrownBy(this::read).hasMessageContainingAll("up.3", "--resume-at");

    restartAt("up.2");

    assertThat(read()).containsExactly("c d");
  }

  @Test
  void changingTheLowerNumbersOfACycleDoesNotPassForLogrotatesOrder() throws IOException {
    append("up.3", "last cycle\n");
    rotateUpwards();
    stamp(dir.resolve("up.1"));
    restart();

    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");
  }

  @Test
  void filesMissedAmongOldOnesOfLogrotateNeedNoOption() throws IOException {
    append("down.1", "before start\n");
    follow("down");
    write("a b\n");
    read();
    Files.move(dir.resolve("down.1"), dir.resolve("down.3"));
    rename("down.2");
    write("c d\n");
    rename("down.1");
    restart();

    assertThat(read()).containsExactly("c d");
  }

  @Test
  void missedFileInACycleIsNotTakenForAnOldOneOfLogrotate() throws IOException {
    for (int number = 1; number <= 3; number++) {
      append("up." + number, "before " + number + "\n");
    }
    follow("up");
    write("a b\n");
    read();
    Files.delete(dir.resolve("up.1"));
    rename("up.1");
    write("c d\n");
    Files.delete(dir.resolve("up.2"));
    rename("up.2");
    restart();

    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");
  }

  private void rotateUpwards() throws IOException {
    append("up.1", "before start\n");
    follow("up");
    write("a b\n");
    read();
    rename("up.2");
  }
}
