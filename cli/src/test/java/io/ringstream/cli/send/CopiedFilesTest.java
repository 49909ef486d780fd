package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that are both in the log and in a copy of it are sent once. */
class CopiedFilesTest extends FollowedLogFixture {
  @Test
  void copyOfAPartIsNotSentEvenAfterItsOriginalIsClosed() throws IOException {
    write("a b\n".repeat(2000));
    Path copy = Files.copy(path, dir.resolve("log.2"));
    stamp(copy);
    write("c d\n");
    read();
    compress(rename("log.1"));
    write("e f\n");
    assertThat(read()).containsExactly("e f");
    rename("log.0");
    stamp(copy);
    stamp(dir.resolve("log.1.gz"));

    restart();

    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void whatIsAddedToACopyIsNoLateLine() throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.1");
    write("c d\n");
    read();

    append("log.1", "c d\n");

    assertThat(read()).isEmpty();
    restart();
    assertThat(read()).isEmpty();
  }

  @Test
  void whatIsAddedToACopyMadeBetweenRunsIsNoLateLine() throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.1");
    write("c d\n");
    restart();
    read();
    append("log.1", "c d\n");

    assertThat(read()).isEmpty();
    restart();
    assertThat(read()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsAddedToAMissedCopyIsNoLateLine(boolean restarts) throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.2");
    write("c d\n");
    copyAndEmpty("log.1");
    write("e f\n");
    if (restarts) {
      restart();
    }
    assertThat(read()).containsExactly("c d", "e f");

    append("log.1", "e f\n");

    assertThat(read()).isEmpty();
  }

  @Test
  void lateLineInAFileRenamedBetweenRunsIsSentThoughTheLogHasTheSame() throws IOException {
    write("a b\n");
    read();
    rename("log.1");
    write("c d\n");
    restart();
    read();

    append("log.1", "c d\n");

    assertThat(read()).containsExactly("c d");
  }

  @Test
  void linesThatWereMovedToACopyBeforeTheyWereSeenAreSent() throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.1");
    read();

    append("log.1", "c d\n");
    write("e f\n");

    assertThat(read()).containsExactly("c d", "e f");
  }
}
