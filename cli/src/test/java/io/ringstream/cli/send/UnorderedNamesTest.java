package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rotations that are named by weekdays or months. */
class UnorderedNamesTest extends FollowedLogFixture {
  @ParameterizedTest
  @CsvSource({
    "log-Mon, log-Tue",
    "log-Thu, log-Fri",
    "log-31Jan2027, log-01Feb2027",
    "log-28Feb2027, log-01Mar2027",
    "log-05Jan2027, log-06Jan2027",
    "log-2027-Feb-28, log-2027-Mar-01",
    "log-Mon-20270104, log-Tue-20270105"
  })
  void changedRotationIsNotSentAgain(String old, String last) throws IOException {
    sendAndRotate(old, last);
    append(old, "edited line\n");
    write("e f\n");
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(this::read)
          .hasMessageContainingAll(old, "--resume-at " + dir.resolve(last));
      restart();
    }

    restartAt(last);

    assertThat(read()).containsExactly("e f");
    assertThat(losses).singleElement().asString().contains(old, "skipped");
    restart();
    assertThat(read()).isEmpty();
  }

  @Test
  void missedRotationIsNamedWhereverTheAlphabetPutsIt() throws IOException {
    sendAndRotate("log-Sun", "log-Mon");
    write("c d\n");
    rename("log-Tue");
    restart();

    assertThatThrownBy(this::read).hasMessageContainingAll("log-Tue", "without --follow");
  }

  @Test
  void unchangedAndEmptyRotationsDoNotStopTheCommand() throws IOException {
    sendAndRotate("log-30Jan2027", "log-31Jan2027");
    compress(rename("log-01Feb2027"));
    write("c d\n");
    restart();
    assertThat(read()).containsExactly("c d");
    copyAndEmpty("log-02Feb2027");
    write("e f\n");

    assertThat(read()).containsExactly("e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void resumingAtALineSendsNoOlderRotationAndSkipsNoNewerOne() throws IOException {
    sendAndRotate("log-Mon", "log-Tue");
    restartAt("log-Tue:1");
    assertThat(read()).containsExactly("a b");

    restartAt("log-Mon:1");

    assertThatThrownBy(this::read).hasMessageContainingAll("log-Tue", "without --follow");
  }

  private void sendAndRotate(String old, String last) throws IOException {
    append(old, "old line\n");
    nameRotations("log-*");
    write("a b\n");
    read();
    rename(last);
  }
}
