package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

/** Files that are written to after their rotation, and files that are hard to find again. */
class RotatedFilesTest extends FollowedLogFixture {
  @Test
  void lateLinesAreSentOnceThroughRestartsAndFurtherRotations() throws IOException {
    leaveAFile("a b\n", "c d\n");
    append("log.1", "late 1\n");
    assertThat(read()).containsExactly("late 1");

    Files.move(dir.resolve("log.1"), dir.resolve("log.2"));
    rename("log.1");
    write("e f\n");
    append("log.2", "late 2\n");
    restart();
    assertThat(read()).containsExactlyInAnyOrder("late 2", "e f");

    restart();
    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void lateLinesAreFoundInAFileThatWasCompressedMeanwhile() throws IOException {
    leaveAFile("a b\n", "c d\n");
    append("log.1", "late 1\n");
    compress(dir.resolve("log.1"));

    restart();
    assertThat(read()).containsExactly("late 1");

    rename("log.0");
    write("e f\n");
    assertThat(read()).containsExactly("e f");
    restart();
    assertThat(read()).isEmpty();
  }

  @Test
  void lateRowsKeepTheHeaderOfTheirOwnFile() throws IOException {
    readAs(null);
    leaveAFile("dst,src\na,b\n", "src,dst\n");
    append("log.1", "late,1\n");
    assertThat(read()).containsExactly("dst,src", "late,1");

    restart();
    append("log.1", "late,2\n");
    assertThat(read()).containsExactly("dst,src", "late,2");
    write("c,d\n");
    assertThat(read()).containsExactly("src,dst", "c,d");
    assertThat(losses).isEmpty();
  }

  @Test
  void writerThatNeverReopensDoesNotHoldUpTheNewFile() throws IOException {
    write("a b\n");
    read();
    rename("log.1");
    write("c d\n");
    var bodies = new ArrayList<String>();

    for (int turn = 0; turn < 4; turn++) {
      append("log.1", "late line\n");
      log.poll();
      bodies.add(new String(reader.next().orElseThrow().excerpt().body(), UTF_8));
    }

    assertThat(bodies).contains("c d\n");
  }

  @Test
  void fileThatGetsTheLogsNameBackIsNotSentAgain() throws IOException {
    leaveAFile("a b\n", "c d\n");
    Files.move(path, dir.resolve("log.2"));
    Files.move(dir.resolve("log.1"), path);
    write("e f\n");

    assertThat(read()).containsExactly("e f");
  }

  @Test
  void rotationOfALogThatWasEmptyToAnUnknownPlaceIsReported() throws IOException {
    Files.createDirectories(dir.resolve("far/away"));
    write("a b\n");
    rename("far/away/log.1");
    write("c d\n");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("their lines are missing");
  }

  @Test
  void firstFileThatAgedOutBeforeItsFirstRecordWasSeenIsReported() throws IOException {
    write("");
    follow("log");
    write("a b\n");
    Files.delete(rename("log.2"));
    write("c d\n");
    rename("log.1");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("their lines are missing");
  }

  /** The log keeps its inode here. After renames, it may be given the same one again. */
  @Test
  void rotationWithAnExtensionAfterAnEmptyStartIsReported() throws IOException {
    follow("app.log");
    write("a b\n");
    copyAndEmpty("app.1.log");
    compress(dir.resolve("app.1.log"));
    write("c d\n");

    restart();

    assertThatThrownBy(this::read).hasMessageContainingAll("app.1.log.gz", "--rotated");
  }

  @Test
  void copyInAnotherFolderIsReadAfterATruncation() throws IOException {
    nameRotations("old/log.*");
    Files.createDirectory(dir.resolve("old"));
    write("a b\n");
    read();
    write("c d\n");
    copyAndEmpty("old/log.1");
    write("the-new content\n");

    assertThat(read()).containsExactly("c d", "the-new content");
    assertThat(losses).isEmpty();
  }

  @Test
  void neighbourWithTheInodeAndHeaderOfAFileThatWasLeftIsNotSent() throws IOException {
    readAs(null);
    leaveAFile("src,dst\n", "src,dst\na,b\n");
    log.close();
    Files.move(dir.resolve("log.1"), dir.resolve("other"));
    append("other", "not,ours\n");

    restart();

    assertThat(read()).isEmpty();
  }

  @Test
  void copyOfALogThatWasLastSeenEmptyIsReadFirst() throws IOException {
    readAs(null);
    read();
    write("dst,src\na,b\n");
    copyAndEmpty("log.1");
    write("c,d\n");

    assertThat(read()).containsExactly("dst,src", "a,b", "dst,src", "c,d");
  }

  @Test
  void copyOfALogThatWasLastSeenWithOnlyItsHeaderIsRead() throws IOException {
    readAs(null);
    write("src,dst\n");
    read();
    write("a,b\n");
    copyAndEmpty("log.1");
    write("src,dst\nc,d\n");

    assertThat(read()).containsExactly("src,dst", "a,b", "src,dst", "c,d");
    restart();
    assertThat(read()).isEmpty();
  }

  @Test
  void missedFileIsNotTakenForTheCopyOfOneThatHadOnlyItsHeader() throws IOException {
    stateNumbering(Numbering.HIGHEST_IS_NEWEST);
    readAs(null);
    leaveAFile("src,dst\n", "src,dst\na,b\n");
    compress(dir.resolve("log.1"));
    rename("log.2");
    write("src,dst\nc,d\n");
    rename("log.3");
    write("src,dst\ne,f\n");
    restart();
    read();
    log.poll();

    append("log.3", "late,1\n");

    assertThat(read()).containsExactly("src,dst", "late,1");
  }

  @Test
  void zeekMayTurnFromJsonToTsv() throws IOException {
    readAs(null);
    write("{\"ts\":1,\"uid\":\"C\",\"id.orig_h\":\"10.0.0.1\",\"id.resp_h\":\"10.0.0.2\"}\n");
    read();
    rename("log.1");
    write("#path\tdns\n#fields\tanswers\n10.0.0.3,10.0.0.4\n");

    assertThat(read()).containsExactly("#path\tdns", "#fields\tanswers", "10.0.0.3,10.0.0.4");
  }

  @Test
  void linesAreSyncedBeforeTheirPlaceCanBeStored() throws IOException {
    write("a b\n");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      read();
      recording.dump(dir.resolve("events"));
    }

    assertThat(RecordingFile.readAllEvents(dir.resolve("events")))
        .filteredOn(event -> event.hasField("path"))
        .anyMatch(event -> path.toString().equals(event.getString("path")));
  }

  @Test
  void writerThatNeverReopensIsReadThroughMoreRotationsThanStayOpen() throws IOException {
    for (int hour = 1; hour <= FollowedLog.MAX_FINISHED_FILES + 9; hour++) {
      write("hour " + hour + "\n");
      rename("log-20260101-" + hour);
      append("log-20260101-1", "late " + hour + "\n");

      assertThat(read()).containsExactlyInAnyOrder("hour " + hour, "late " + hour);
    }
    assertThat(places).hasSizeLessThanOrEqualTo(FollowedLog.MAX_FINISHED_FILES + 3);
  }

  private void leaveAFile(String first, String second) throws IOException {
    write(first);
    read();
    rename("log.1");
    write(second);
    read();
  }
}
