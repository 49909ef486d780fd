package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    assertThat(read()).hasSize(2001).contains("c d");
    assertThat(losses).isEmpty();
  }

  @Test
  void copyOfAPartIsNotSentEvenAfterItsOriginalIsClosed() throws IOException {
    write(SAME);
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
  void rotationThatWasEditedIsNotSentAgain() throws IOException {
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
    assertThat(losses).singleElement().asString().contains("log.2 is not sent");
  }

  @Test
  void dumpThatAnOlderStateKnowsOnlyByItsHeadIsNotSentAgain() throws IOException {
    write(SAME + "first dump\n");
    read();
    compress(rename("log.2"));
    write(SAME + "second dump\n");
    read();
    ObjectNode stored = Json.MAPPER.valueToTree(state.withPlaces(state.place(), List.of()));
    stored.withObjectProperty("place").remove("ends");
    state = Json.MAPPER.treeToValue(stored, FollowState.class);
    stamp(dir.resolve("log.2.gz"));
    rename("log.1");

    restart();

    assertThat(read()).isEmpty();
    assertThat(losses).singleElement().asString().contains("log.2.gz is not sent");
  }

  @Test
  @ExpectedToFail(
      "A missed file that begins and ends as another does, at the same place, is skipped")
  void missedDumpIsSentThoughOnlyItsMiddleDiffers() throws IOException {
    write(SAME + "c d\n" + SAME);
    read();
    rename("log.2");
    write(SAME + "e f\n" + SAME);
    rename("log.1");

    assertThat(read()).contains("e f");
  }

  @Test
  @ExpectedToFail("If its copy moves during the search, an emptied log goes on in an earlier dump")
  void dumpIsSentOnceThoughTheLogIsCopiedAgainWhileItsCopyIsSought() throws IOException {
    Path copy = dir.resolve("log.1");
    log.close();
    var folder =
        new LogFolder(path, dir, null) {
          @Override
          LogFile open(Sibling sibling) throws IOException {
            if (sibling.path().equals(copy) && Files.notExists(dir.resolve("log.2"))) {
              // The next copy gets the name and the inode of the one that was listed.
              stamp(Files.copy(copy, dir.resolve("log.2")));
              stamp(Files.write(copy, Files.readAllBytes(path)));
              stamp(Files.writeString(path, SAME + "fourth dump\n"));
            }
            return super.open(sibling);
          }
        };
    log = new FollowedLog(folder, Duration.ZERO, losses::add);
    reader = new LogReader(log, null, losses::add);
    log.start();
    write(SAME + "first dump\n");
    read();
    copyAndEmpty("log.3");
    write(SAME + "second dump\n");
    Files.setLastModifiedTime(dir.resolve("log.3"), Files.getLastModifiedTime(path));
    log.poll();
    copyAndEmpty("log.1");
    write(SAME + "third dump\n");

    assertThat(read()).filteredOn(it -> it.endsWith("dump")).doesNotContain("first dump");
  }

  @Test
  @ExpectedToFail("A dump that is rotated at once is skipped if no other is kept")
  void dumpThatComesAndGoesIsSentThoughNoOtherIsKept() throws IOException {
    write(SAME + "first dump\n");
    read();
    Path rotated = rename("log.1");
    read();
    Files.delete(rotated);
    write(SAME + "c d\n");
    rename("log.1");

    assertThat(String.join("\n", read()) + losses).containsAnyOf("c d", "log.1 is not sent");
  }

  @Test
  @ExpectedToFail("A rotated dump that was edited is sent again")
  void dumpThatWasEditedIsNotSentAgain() throws IOException {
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
  @ExpectedToFail("A compressed dump that lacks a late line is sent again after a restart")
  void dumpThatWasCompressedBeforeItsLastLineIsNotSentAgain() throws IOException {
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

  @Test
  void logThatIsEditedWhileItIsFollowedIsReported() throws IOException {
    editTheLog();

    assertThat(read()).contains("c d");
    assertThat(losses).singleElement().asString().contains("count twice");
  }

  @Test
  @ExpectedToFail("A log that was edited is sent again from its start")
  void logThatIsEditedIsNotSentAgain() throws IOException {
    editTheLog();

    assertThat(read()).isEmpty();
  }

  private void editTheLog() throws IOException {
    write(SAME + "secret line\nc d\n");
    read();
    Files.delete(path);
    write(SAME + "c d\n");
  }
}
