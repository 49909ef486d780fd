package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs whose files all begin with the same records, as sorted dumps do. */
class AlikeFilesTest extends FollowedLogFixture {
  private static final String SAME = "a b\n".repeat(2000);

  @Test
  void missedDumpsAreSentOnceWhetherLongerOrShorterOrCompressed() throws IOException {
    write(SAME + "first dump\n");
    read();
    compress(rename("log.4"));
    write(SAME + "second long-dump\n");
    compress(rename("log.3"));
    write(SAME + "c d\n");
    compress(rename("log.2"));
    restart();
    assertThat(read()).hasSize(4002).contains("second long-dump", "c d");

    write(SAME + "e f\n");
    rename("log.1");
    restart();

    assertThat(read()).hasSize(2001).contains("e f");
    restart();
    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpThatComesAndGoesBetweenTwoPollsIsSent(boolean isCompressed) throws IOException {
    stateNumbering(Numbering.HIGHEST_IS_NEWEST);
    for (int dump = 1; dump <= 4; dump++) {
      write(SAME + "dump " + dump + "\n");
      Path rotated = rename("log." + dump);
      if (isCompressed) {
        compress(rotated);
      }

      assertThat(read()).hasSize(2001).contains("dump " + dump);
      assertThat(read()).isEmpty();
    }
    restart();
    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void dumpsFromBeforeTheFirstStartAreNotSentAndHideNone() throws IOException {
    append("dump.4", SAME + "old one\n");
    compress(dir.resolve("dump.4"));
    append("dump.3", SAME + "old two\n");
    follow("dump");
    write(SAME + "first dump\n");
    read();
    rename("dump.2");
    write(SAME + "c d\n");
    rename("dump.1");
    compress(dir.resolve("dump.3"));
    stamp(dir.resolve("dump.3.gz"));
    stamp(dir.resolve("dump.4.gz"));
    restart();
    assertThatThrownBy(this::read).hasMessageContaining("--newest-number");

    numbering = Numbering.LOWEST_IS_NEWEST;
    restart();

    assertThat(read()).hasSize(2001).contains("c d");
    assertThat(losses).isEmpty();
  }

  @Test
  void copyThatLacksTheLastLinesOfAnEmptiedLogIsNotSent() throws IOException {
    write(SAME);
    stamp(Files.copy(path, dir.resolve("log.1")));
    write("c d\n");
    read();
    stamp(Files.writeString(path, "another start\n".repeat(1000)));
    restart();
    assertThat(read()).containsOnly("another start");

    rename("log.0");
    write(SAME + "e f\n");

    assertThat(read()).hasSize(2001);
  }

  @Test
  void unreadDumpIsSentFromItsCopyThoughTheNextHasTheSameLengthAndEnd() throws IOException {
    write("c d\n" + SAME);
    stamp(Files.copy(path, dir.resolve("log.1")));
    log.poll();
    stamp(Files.writeString(path, "e f\n" + SAME));

    assertThat(Iterables.concat(read(), read())).hasSize(4002).contains("c d", "e f");
  }

  @Test
  void rotationThatWasEditedIsNotSentAgain() throws IOException {
    stateNumbering(Numbering.LOWEST_IS_NEWEST);
    write(SAME + "secret line\nc d\n");
    read();
    Path rotated = rename("log.2");
    write("e f\n");
    read();
    Files.delete(rotated);
    append("log.2", SAME + "c d\n");
    rename("log.1");

    restart();

    assertThat(read()).isEmpty();
  }

  @Test
  void missedDumpIsSentThoughOnlyItsMiddleDiffers() throws IOException {
    write(SAME + "c d\n" + SAME);
    read();
    rename("log.2");
    write(SAME + "e f\n" + SAME);
    rename("log.1");

    assertThat(read()).contains("e f");
  }

  @Test
  void dumpIsSentOnceThoughTheLogIsCopiedAgainWhileItsCopyIsSought() throws IOException {
    Path copy = dir.resolve("log.1");
    write(SAME + "first dump\n");
    read();
    copyAndEmpty("log.3");
    write(SAME + "second dump\n");
    Files.setLastModifiedTime(dir.resolve("log.3"), Files.getLastModifiedTime(path));
    log.poll();
    copyAndEmpty("log.1");
    write(SAME + "third dump\n");
    beforeOpening.put(
        "log.1",
        () -> {
          // The next copy gets the name and the inode of the one that was listed.
          stamp(Files.copy(copy, dir.resolve("log.2")));
          stamp(Files.write(copy, Files.readAllBytes(path)));
          stamp(Files.writeString(path, SAME + "fourth dump\n"));
        });

    assertThat(read())
        .filteredOn(it -> it.endsWith("dump"))
        .containsExactly("second dump", "third dump", "fourth dump");
  }

  @Test
  void dumpThatComesAndGoesIsSentThoughNoOtherIsKept() throws IOException {
    write(SAME + "first dump\n");
    read();
    Path rotated = rename("log.1");
    read();
    Files.delete(rotated);
    write(SAME + "c d\n");
    rename("log.1");

    assertThat(read()).hasSize(2001).contains("c d");
  }

  @Test
  void dumpThatWasEditedIsNotSentAgain() throws IOException {
    stateNumbering(Numbering.LOWEST_IS_NEWEST);
    write(SAME + "secret line\nc d\n");
    read();
    Path rotated = rename("log.2");
    write(SAME + "e f\n");
    read();
    Files.delete(rotated);
    append("log.2", SAME + "c d\n");
    rename("log.1");

    assertThat(read()).isEmpty();
  }

  @Test
  void dumpThatWasCompressedBeforeItsLastLineIsNotSentAgain() throws IOException {
    stateNumbering(Numbering.LOWEST_IS_NEWEST);
    write(SAME + "first dump\n");
    read();
    Path rotated = rename("log.2");
    write(SAME + "second dump\n");
    read();
    append("log.2", "late one\n");
    read();
    try (var writer = Files.newBufferedWriter(rotated, APPEND)) {
      compress(rotated);
      writer.write("late two\n");
    }
    read();
    rename("log.1");

    restart();

    assertThat(read()).isEmpty();
  }
}
