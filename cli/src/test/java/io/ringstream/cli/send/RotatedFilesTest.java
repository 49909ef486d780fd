package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void fileWhoseNameDiffersInItsLastNumberIsRefusedUntilTheUserSaysWhoseItIs() throws IOException {
    missAFile("old-2.txt", "old-1.txt");
    assertThatThrownBy(this::read).hasMessageContainingAll("old-1.txt", "--rotated");

    glob = new RotationGlob(dir.resolve("old-*.txt"));
    restart();

    assertThat(read()).containsExactly("c d", "e f");
  }

  @Test
  void filesThatTheUserHasNamedAreRotationsWhereverTheyAre() throws IOException {
    Files.createDirectories(dir.resolve("archive/monday"));
    Files.createDirectories(dir.resolve("archive/tuesday"));
    glob = new RotationGlob(dir.resolve("archive/*/fw-*.txt"));

    missAFile("archive/monday/fw-1.txt", "archive/tuesday/fw-2.txt");

    assertThat(read()).containsExactly("c d", "e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void folderOfRotationsIsRememberedAfterTheLastFileHasLeftIt() throws IOException {
    Files.createDirectory(dir.resolve("old"));
    write("a b\n");
    rename("old/log.3");
    write("c d\n");
    read();
    Files.delete(rename("old/log.2"));
    write("e f\n");
    rename("old/log.1");

    restart();

    assertThat(read()).containsExactly("e f");
  }

  @Test
  void fileWhoseSuffixDiffersInLettersIsReported() throws IOException {
    missAFile("log-31Jan2027", "log-01Feb2027");

    assertThat(read()).containsExactly("e f");
    assertThat(losses).singleElement().asString().contains("log-01Feb2027 is not sent");
  }

  @Test
  void fileThatWentBelowAfterTheLastOneStayedBesideIsReported() throws IOException {
    Files.createDirectory(dir.resolve("old"));

    missAFile("log.1", "old/log.1");

    assertThat(losses).singleElement().asString().contains("old/log.1 is not sent");
  }

  @Test
  @ExpectedToFail("Without --rotated, a missed file whose name may be another log's is not sent")
  void missedFileIsSentWhateverItsName() throws IOException {
    missAFile("monday", "tuesday");

    assertThat(read()).contains("c d");
  }

  @Test
  void missedFileWhoseNameHasNothingInCommonWithTheLastIsReported() throws IOException {
    missAFile("monday", "tuesday");

    assertThat(read()).containsExactly("e f");
    assertThat(losses).singleElement().asString().contains("--rotated").endsWith("/tuesday");
  }

  @Test
  void linesThatComeLateToAFileThatWasClosedAreReportedOnce() throws IOException {
    for (int day = 1; day <= FinishedFiles.MAX_FILES + 3; day++) {
      write("day " + day + "\n");
      read();
      rename("log." + day);
    }
    write("a b\n");
    read();
    append("log.1", "late 1\n");

    for (String name : List.of("log.98", "log.99")) {
      restart();
      rename(name);
      write(name + " b\n");
      assertThat(read()).containsExactly(name + " b");
    }

    assertThat(losses).singleElement().asString().contains("log.1 is no longer read", " 6 bytes");
  }

  @Test
  void fileInAnotherDaysFolderIsReported() throws IOException {
    Files.createDirectory(dir.resolve("2027-01-01"));
    Files.createDirectory(dir.resolve("2027-01-02"));

    missAFile("2027-01-01/log", "2027-01-02/log");

    assertThat(read()).containsExactly("e f");
    assertThat(losses).singleElement().asString().contains("2027-01-02/log is not sent");
  }

  @Test
  void rotationOfALogThatWasEmptyToAnUnknownPlaceIsReported() throws IOException {
    Files.createDirectories(dir.resolve("far/away"));
    write("a b\n");
    rename("far/away/log.1");
    write("c d\n");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("--rotated");
  }

  @Test
  void firstFileThatAgedOutBeforeItsFirstBatchIsReported() throws IOException {
    write("a b\n");
    follow("log");
    Files.delete(rename("log.2"));
    write("c d\n");
    rename("log.1");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("lost");
  }

  @Test
  @ExpectedToFail("Nothing shows that a first file which had no record yet has been deleted")
  void firstFileThatAgedOutBeforeItsFirstRecordWasSeenIsReported() throws IOException {
    write("");
    follow("log");
    write("a b\n");
    Files.delete(rename("log.2"));
    write("c d\n");
    rename("log.1");

    restart();

    assertThat(read()).containsExactly("c d");
    assertThat(losses).singleElement().asString().contains("lost");
  }

  /** The log keeps its inode here. After renames, it may be given the same one again. */
  @Test
  @ExpectedToFail("A log that was empty and has the same inode passes for one that was not rotated")
  void rotationWithAnExtensionAfterAnEmptyStartIsSentOrReported() throws IOException {
    follow("app.log");
    write("a b\n");
    copyAndEmpty("app.1.log");
    compress(dir.resolve("app.1.log"));
    write("c d\n");

    restart();
    List<String> sent = read();

    assertThat(sent.contains("a b") || !losses.isEmpty()).as("sent %s", sent).isTrue();
  }

  @Test
  void copyInAnotherFolderIsReadAfterATruncation() throws IOException {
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
  void holeOfAWriterThatDoesNotAppendShowsWhatATruncationDestroyed() throws IOException {
    write("a b\n");
    read();
    copyAndEmpty("log.1");
    write("\0".repeat(8) + "e f\n");

    assertThat(read()).containsExactly("e f");
    assertThat(losses).singleElement().asString().startsWith("4 bytes were written just before");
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
  void neighbourWithTheInodeAndHeaderOfAFileThatWasLeftIsNotSent() throws IOException {
    leaveAFile("src,dst\n", "src,dst\na,b\n");
    log.close();
    Files.move(dir.resolve("log.1"), dir.resolve("other"));
    append("other", "not,ours\n");

    restart();

    assertThat(read()).isEmpty();
  }

  @Test
  void copyOfALogThatWasLastSeenEmptyIsReadFirst() throws IOException {
    read();
    write("dst,src\na,b\n");
    copyAndEmpty("log.1");
    write("c,d\n");

    assertThat(read()).containsExactly("dst,src", "a,b", "dst,src", "c,d");
  }

  @Test
  void copyOfALogThatWasLastSeenWithOnlyItsHeaderIsRead() throws IOException {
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
  void shortFileThatGrowsAndIsCompressedJustBeforeAListingIsSentOnce() throws IOException {
    write("a b\n");
    log.close();
    var compressesFirst =
        new LogFolder(path, dir, null) {
          @Override
          List<Sibling> modifiedSince(long millis, long maxZeros) throws IOException {
            if (Files.exists(dir.resolve("log.1"))) {
              append("log.1", "late 1\n");
              compress(dir.resolve("log.1"));
            }
            return super.modifiedSince(millis, maxZeros);
          }
        };
    log = new FollowedLog(compressesFirst, Duration.ZERO, losses::add);
    reader = new LogReader(log, null, losses::add);
    log.start();
    read();
    rename("log.1");
    write("c d\n");

    assertThat(Iterables.concat(read(), read())).containsExactlyInAnyOrder("late 1", "c d");
  }

  @Test
  void zeekMayTurnFromJsonToTsv() throws IOException {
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
  void logThatWasShortenedIsSaidToCountTwice() throws IOException {
    write("a b\n".repeat(2000));
    read();
    Files.writeString(path, "a b\n".repeat(1500));

    restart();

    assertThat(losses).singleElement().asString().contains("count twice");
  }

  private void leaveAFile(String first, String second) throws IOException {
    write(first);
    read();
    rename("log.1");
    write(second);
    read();
  }

  private void missAFile(String last, String missed) throws IOException {
    write("a b\n");
    read();
    rename(last);
    write("c d\n");
    rename(missed);
    write("e f\n");
    restart();
  }
}
