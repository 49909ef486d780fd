package io.ringstream.cli.send;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a follower finds, or takes up again, after it has been away. */
class MissedFilesTest extends FollowedLogFixture {
  @Test
  void neighbourFromTheFutureHidesNoFile() throws IOException {
    write("a b\n");
    read();
    append("other", "x y\n");
    Files.setLastModifiedTime(dir.resolve("other"), FileTime.fromMillis(2 * clockMillis));
    Files.move(path, dir.resolve("log.3"));
    read();
    read();
    write("c d\n");
    read();
    rename("log.2");
    write("e f\n");
    rename("log.1");

    assertThat(read()).containsExactly("e f");
  }

  @Test
  void manyFilesThatAreNewerThanAnEmptyLogAreSentOnce() throws IOException {
    write("a b\n");
    read();
    rename("log.0");
    for (int file = 1; file <= 100; file++) {
      append("log." + file, "file " + file + "\n");
      compress(dir.resolve("log." + file));
    }

    restart();
    assertThat(read()).hasSize(100);
    assertThat(read()).isEmpty();
    restart();
    assertThat(read()).isEmpty();
  }

  @Test
  void skippingErrorsSendsTheRowsThatAStrayQuoteHeldInARotatedFile() throws IOException {
    write("src,dst\na,b\nc,\"d\ne,f\n");
    read();
    rename("log.1");
    write("g,h\n");
    read();
    assertThat(losses).singleElement().asString().contains("line 3 still open", "not sent");
  }

  @Test
  @ExpectedToFail("A file that takes the name and the inode of a listed one is read in its place")
  void missedFileIsSentThoughAnotherTakesItsNameAndInodeAsItIsOpened() throws IOException {
    write("a b\n");
    read();
    rename("log.3");
    write("c d\n");
    Path missed = rename("log.1");
    write("g h\n");
    log.close();
    var folder =
        new LogFolder(path, dir, null) {
          @Override
          LogFile open(Sibling sibling) throws IOException {
            if (sibling.path().equals(missed) && Files.notExists(dir.resolve("log.2.gz"))) {
              // Overwriting stands for a later rotation that is given the inode that gzip freed.
              compress(Files.copy(missed, dir.resolve("log.2"), COPY_ATTRIBUTES));
              stamp(Files.writeString(missed, "e f\n"));
            }
            return super.open(sibling);
          }
        };
    log = new FollowedLog(folder, Duration.ZERO, losses::add);
    reader = new LogReader(log, null, losses::add);
    reader.resume(state);

    var lines = new ArrayList<>(read());
    lines.addAll(read());

    assertThat(lines).containsExactlyInAnyOrder("c d", "e f", "g h");
  }

  @Test
  void skippingErrorsWaitsForTheRestOfALateWritersCell() throws IOException {
    reader = new LogReader(log, BodyFormat.CSV, Columns.UNSTATED, true, losses::add);
    write("src,dst,note\na,b,x\n");
    read();
    rename("log.1");
    write("c,d,x\n");
    read();
    append("log.1", "e,f,\"it said:\ng,h,hello\n");

    assertThat(read()).isEmpty();
  }

  @Test
  @ExpectedToFail("Only the newest 4,096 rotations are remembered")
  void theOldestOfThousandsOfRotationsIsNotSentWhenItGetsANewTime() throws IOException {
    for (int file = 0; file <= PassedFiles.MAX_PRESENT; file++) {
      append("old." + file, "before " + file + "\n");
    }
    follow("old");
    write("a b\n");
    read();
    rename("old.9999");
    stamp(dir.resolve("old.0"));
    stamp(dir.resolve("old.1"));

    restart();

    assertThat(read()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  @Timeout(300) // It syncs hundreds of files.
  void oldRotationsThatGetANewTimeAreNotSentAgain(int sameRecords) throws IOException {
    clockMillis = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    String same = "a b\n".repeat(sameRecords);
    for (int file = 0; file < 100; file++) {
      append("old." + file, same + "before " + file + "\n");
    }
    follow("old");
    for (int file = 100; file < 300; file++) {
      write(same + "file " + file + "\n");
      assertThat(read()).endsWith("file " + file);
      rename("old." + file);
    }
    for (int file = 0; file < 200; file++) {
      compress(dir.resolve("old." + file));
      stamp(dir.resolve("old." + file + ".gz"));
    }
    write("c d\n");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fd377a585a00", "425a6839314159265359", "04224d18", "504b0304"})
  void rotationThatCannotBeDecompressedIsReportedAndNotSent(String magic) throws IOException {
    write("a b\n");
    read();
    rename("log.2");
    Files.write(dir.resolve("log.1"), HexFormat.of().parseHex(magic));
    append("log.1", "no record\n");
    write("c d\n");

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("log.1", "not with gzip or zstd");
  }

  @Test
  void laterRunBeginsBetweenARotationAndTheNextFile() throws IOException {
    write("a b\n");
    read();
    Path stateFile = storeState();
    write("c d\n");
    Files.move(path, dir.resolve("log.1"));

    assertThat(Input.followed(path, stateFile, null, Duration.ZERO).path()).isEqualTo(path);
    restart();

    assertThat(read()).containsExactly("c d");
    write("e f\n");
    assertThat(read()).containsExactly("e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void noRunBeginsWithoutTheLogOrANewRotation() throws IOException {
    append("older.1", "a b\n");
    follow("older");
    Path stateFile = storeState();
    Files.delete(path);

    assertThatThrownBy(() -> Input.followed(path, stateFile, null, Duration.ZERO))
        .hasMessageContaining("Cannot read");
  }

  @Test
  void shortFileIsFoundByTheNamesThatEarlierOnesWereGiven() throws IOException {
    follow("app.log");
    write("a b\n".repeat(500));
    read();
    compress(rename("app.2.log"));
    write("c d\n");
    assertThat(read()).containsExactly("c d");
    write("e f\n");
    compress(rename("app.1.log"));
    write("g h\n");

    restart();

    assertThat(read()).containsExactly("e f", "g h");
    assertThat(losses).isEmpty();
  }

  private Path storeState() throws IOException {
    try (var file = new FollowStateFile(dir.resolve("state"))) {
      file.write(state);
      return file.path();
    }
  }
}
