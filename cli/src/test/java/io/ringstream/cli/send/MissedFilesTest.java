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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a follower finds, or takes up again, after it has been away. */
class MissedFilesTest extends FollowedLogFixture {
  @Test
  void neighbourFromTheFutureHidesNoFile() throws IOException {
    append("other", "v w\n");
    follow("log");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void touchedRotationIsNotSentOnceTheLastSentFileIsGone(boolean isNextGoneToo) throws IOException {
    append("log-20260101", "before start\n");
    follow("log");
    write("a b\n");
    read();
    Path lastSent = rename("log-20260102");
    write("c d\n");
    log.poll();
    log.poll();
    Path next = rename("log-20260103");
    write("e f\n");
    log.poll();
    log.poll();
    Files.delete(lastSent);
    stamp(dir.resolve("log-20260101"));

    if (isNextGoneToo) {
      Files.delete(next);
      assertThatThrownBy(this::read).hasMessageContaining("--resume-at");
    } else {
      assertThat(read()).containsExactly("c d", "e f");
    }
  }

  @Test
  void manyFilesThatAreNewerThanAnEmptyLogAreSentOnce() throws IOException {
    stateNumbering(Numbering.HIGHEST_IS_NEWEST);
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
  void rowsAfterAQuoteThatIsOpenAtARotationAreReportedAndNotSent() throws IOException {
    readAs(null);
    write("src,dst\na,b\nc,\"d\ne,f\n");
    read();
    rename("log.1");
    write("g,h\n");
    read();
    assertThat(losses).singleElement().asString().contains("line 3 still open", "not sent");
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

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  @Timeout(300) // It syncs hundreds of files.
  void oldRotationsThatGetANewTimeAreNotSentAgain(int sameRecords) throws IOException {
    stateNumbering(Numbering.HIGHEST_IS_NEWEST);
    clockMillis = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    touchOldRotations("old.", sameRecords);
    restart();
    assertThatThrownBy(this::read).hasMessageContaining("--resume-at " + dir.resolve("old.299"));

    restartAt("old.299");

    assertThat(read()).containsExactly("c d");
    assertThat(losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  @Timeout(300) // It syncs hundreds of files.
  void datedRotationsThatGetANewTimeAreNotSentAgain(int sameRecords) throws IOException {
    touchOldRotations("old-20260101-", sameRecords);

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).isEmpty();
  }

  private void touchOldRotations(String prefix, int sameRecords) throws IOException {
    String same = "a b\n".repeat(sameRecords);
    for (int file = 0; file < 100; file++) {
      append(prefix + file, same + "before " + file + "\n");
    }
    follow("old");
    for (int file = 100; file < 300; file++) {
      write(same + "file " + file + "\n");
      assertThat(read()).endsWith("file " + file);
      rename(prefix + file);
    }
    for (int file = 0; file < 200; file++) {
      compress(dir.resolve(prefix + file));
      stamp(dir.resolve(prefix + file + ".gz"));
    }
    write("c d\n");
  }

  @Test
  void laterRunBeginsBetweenARotationAndTheNextFile() throws IOException {
    write("a b\n");
    read();
    Path stateFile = storeState();
    write("c d\n");
    Files.move(path, dir.resolve("log.1"));

    assertThat(Input.followed(path, stateFile, Duration.ZERO).path()).isEqualTo(path);
    restart();

    assertThat(read()).containsExactly("c d");
    write("e f\n");
    assertThat(read()).containsExactly("e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void missedFileIsSentThoughAnotherTakesItsNameAndInodeAsItIsOpened() throws IOException {
    write("a b\n");
    read();
    rename("log.3");
    write("c d\n");
    Path missed = rename("log.1");
    write("g h\n");
    beforeOpening.put(
        "log.1",
        () -> {
          // Overwriting stands for a later rotation that is given the inode that gzip freed.
          compress(Files.copy(missed, dir.resolve("log.2"), COPY_ATTRIBUTES));
          stamp(Files.writeString(missed, "e f\n"));
        });

    restart();

    assertThat(read()).containsExactly("c d", "e f", "g h");
  }

  @Test
  void theOldestOfThousandsOfRotationsIsNotSentWhenItGetsANewTime() throws IOException {
    for (int number = 4100; number > 1; number--) {
      append("old." + number, "before " + number + "\n");
    }
    follow("old");
    write("a b\n");
    read();
    rename("old.1");
    stamp(dir.resolve("old.4100"));
    stamp(dir.resolve("old.4099"));

    restart();

    assertThat(read()).isEmpty();
  }

  @Test
  void missedFileThatAloneWentFarAwayIsTheOnlyOneNotSent() throws IOException {
    write("a b\n");
    read();
    rename("log.1");
    write("c d\n");
    rename("far/away/log.1");
    restart();
    assertThat(read()).isEmpty();

    write("e f\n");

    assertThat(read()).containsExactly("e f");
  }

  @Test
  void aLogWhoseNameIsANumberHasItsRotationsInOrder() throws IOException {
    List<String> oldestFirst =
        List.of("2.log.3", "2.log.2", "2.log.1", "2.log.20270102-090503", "2.log.20270112-010203");
    for (String name : oldestFirst) {
      append(name, "a b\n");
    }

    assertThat(new Rotations(dir.resolve("2.log"), null).list())
        .map(it -> String.valueOf(it.path().getFileName()))
        .isEqualTo(oldestFirst);
  }

  @Test
  void numbersMayCountUp() throws IOException {
    numbering = Numbering.HIGHEST_IS_NEWEST;
    write("a b\n");
    read();
    for (int number = 1; number < 20; number += 2) {
      compress(rename("log." + number));
      write("missed " + number + "\n");
      compress(rename("log." + (number + 1)));
      write("next " + number + "\n");
      restart();

      assertThat(read()).containsExactly("missed " + number, "next " + number);
    }
  }

  private Path storeState() throws IOException {
    try (var file = new FollowStateFile(dir.resolve("state"))) {
      file.write(FollowState.at(places, ""));
      return file.path();
    }
  }
}
