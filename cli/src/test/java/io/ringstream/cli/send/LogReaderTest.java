package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.ringstream.ingest.format.BodyFormat;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogReaderTest extends FollowedLogFixture {
  @Test
  void rotatedLogIsFollowedUntilItsWriterHasMovedOn() throws IOException {
    write("a b\n");
    rename("log.1");
    assertThat(read()).containsExactly("a b");

    Files.writeString(dir.resolve("log.1"), "late line\n", APPEND);
    write("c d\n");

    assertThat(read()).containsExactly("late line", "c d");
    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void emptiedLogThatHasGrownPastItsOldLengthIsReadFromItsCopyAndItsStart() throws IOException {
    write("a b\n");
    assertThat(read()).containsExactly("a b");
    write("c d\n");
    copyAndEmpty("log.1");
    write("the-new content\ne f\n");

    assertThat(read()).containsExactly("c d", "the-new content", "e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void linesThatAreDestroyedUnreadAreReported() throws IOException {
    write("a b\n");
    log.poll();
    Files.writeString(path, "the-new content\n");

    assertThat(read()).containsExactly("the-new content");
    assertThat(losses).singleElement().asString().contains("emptied before any of it was sent");
  }

  @Test
  void neitherHalfOfALineThatARotationCutIsSent() throws IOException {
    write("a b\nhost:1 host:2");
    assertThat(read()).containsExactly("a b");
    copyAndEmpty("log.1");
    write("2 1767225600\nc d\n");

    assertThat(read()).containsExactly("c d");
    assertThat(losses).hasSize(2);
  }

  @Test
  void formatOutlastsARotationAmidALine() throws IOException {
    readAs(null);
    String link = "{\"src\":\"a\",\"dst\":\"b\"}";
    write(link + "\n{\"src\":");
    read();
    copyAndEmpty("log.1");
    write("\"c\",\"dst\":\"d\"}\n" + link + "\n");

    assertThat(read()).containsExactly(link);
    assertThat(reader.format()).isEqualTo(BodyFormat.LINKS);
  }

  @Test
  void headerOutlastsATruncationAndARestartUntilAFileHasItsOwn() throws IOException {
    stateNumbering(Numbering.HIGHEST_IS_NEWEST);
    readAs(null);
    write("dst,src\na,b\n");
    read();
    copyAndEmpty("log.1");
    write("c,d\n");
    assertThat(read()).containsExactly("dst,src", "c,d");

    restart();
    write("e,f\n");
    assertThat(read()).containsExactly("dst,src", "e,f");

    rename("log.2");
    write("# by fw-1\nfrom,to\ng,h\n");
    assertThat(read()).containsExactly("from,to", "g,h");
  }

  @Test
  void restartReadsWhatWasRotatedAndCompressedMeanwhileAndNothingOlder() throws IOException {
    Files.writeString(dir.resolve("log.other"), "not ours\n");
    write("old line\n");
    read();
    rename("log.3");
    write("a b\n");
    read();

    write("c d\n");
    compress(rename("log.2"));
    write("e f\n");
    copyAndEmpty("log.1");
    write("g h\n");
    restart();

    assertThat(read()).containsExactly("c d", "e f", "g h");
    restart();
    assertThat(read()).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void noBatchEndsInACellThatIsStillBeingWritten() throws IOException {
    readAs(null);
    write("src,dst,note\na,b,\"one\n");
    assertThat(read()).isEmpty();
    write("not,a,row\nnor,");
    assertThat(read()).isEmpty();

    write("this\"\n");

    assertThat(read()).containsExactly("src,dst,note", "a,b,\"one", "not,a,row", "nor,this\"");
  }

  @Test
  void rowsAfterAStrayQuoteAreSentAtTheNextQuoteOrReportedAtARotation() throws IOException {
    readAs(null);
    write("src,dst\na,\"b\nc,d\ne,");
    read();
    write("\"f\ng,h\n");
    assertThat(read()).containsExactly("src,dst", "a,\"b", "c,d");

    restart();
    rename("log.1");
    write("i,j\n");

    assertThat(read()).containsExactly("src,dst", "i,j");
    assertThat(losses).singleElement().asString().contains("quote of line 4 still open");
  }

  @Test
  void missedFileIsSentThoughItsFirstRecordsAreThoseOfTheLast() throws IOException {
    String same = "a b\n".repeat(2000);
    write(same);
    read();
    rename("log.2");
    write(same + "c d\n");
    rename("log.1");

    assertThat(read()).contains("c d");
  }

  @Test
  void logThatIsEmptyAtARestartIsHeldWhereverItGoes() throws IOException {
    restart();
    read();
    write("a b\n");
    Files.createDirectory(dir.resolve("old"));
    rename("old/log.1");
    write("c d\n");

    assertThat(read()).containsExactly("a b", "c d");
  }

  @Test
  void recordOfOver8MibIsReportedAndPassed() throws IOException {
    write("a b\n");
    read();
    write("c d\n" + "\0".repeat(12 << 20));
    assertThat(read()).containsExactly("c d");
    restart();
    write("\ne f\n");

    assertThat(read()).containsExactly("e f");

    restart();
    assertThat(read()).isEmpty();
    assertThat(losses).singleElement().asString().contains("line 3 has a record of over 8 MiB");
  }

  @Test
  void cellThatALateWriterEndsAfterARotationIsNotCut() throws IOException {
    readAs(null);
    write("src,dst,note\na,b,x\nc,d,\"one\nnot,a,row\n");
    assertThat(read()).containsExactly("src,dst,note", "a,b,x");
    rename("log.1");
    write("e,f,x\n");
    assertThat(read()).containsExactly("src,dst,note", "e,f,x");
    append("log.1", "nor,is,this\n");
    assertThat(read()).isEmpty();
    restart();

    append("log.1", "two\"\n");

    assertThat(read())
        .containsExactly("src,dst,note", "c,d,\"one", "not,a,row", "nor,is,this", "two\"");
  }

  @Test
  void logThatIsReplacedByALongerCopyIsNotSentAgain() throws IOException {
    write("a b\n");
    read();
    Files.delete(path);
    write("a b\nc d\n");

    assertThat(read()).containsExactly("c d");
  }

  @Test
  void rotationThatRenamesFilesJustAsTheyAreListedHidesNone() throws IOException {
    write("a b\n");
    read();
    rename("log.2");
    write("c d\n");
    rename("log.1");
    write("e f\n");
    beforeOpening.put(
        "log.1",
        () -> {
          Files.move(dir.resolve("log.2"), dir.resolve("log.3"));
          Files.move(dir.resolve("log.1"), dir.resolve("log.2"));
        });
    restart();

    assertThat(read()).containsExactly("c d", "e f");
    assertThat(beforeOpening).isEmpty();
  }

  @Test
  void restartReadsWhatWasRotatedIntoAnotherFolderMeanwhile() throws IOException {
    nameRotations("old/log.*");
    write("a b\n");
    read();
    Files.createDirectory(dir.resolve("old"));
    rename("old/log.2");
    write("c d\n");
    rename("old/log.1");
    write("e f\n");

    restart();

    assertThat(read()).containsExactly("c d", "e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void restartReadsAMissedFileOfSvlogd() throws IOException {
    follow("current");
    write("a b\n");
    read();
    rename("@400000006b3e2a1f0c9d7e44.s");
    write("c d\n");
    rename("@400000006b3e38b52f1a06cc.s");
    write("e f\n");

    restart();

    assertThat(read()).containsExactly("c d", "e f");
    assertThat(losses).isEmpty();
  }

  @Test
  void missedFilesThatAllBeginWithAHoleAreToldApart() throws IOException {
    String hole = "\0".repeat(5000);
    write(hole + "a b\n");
    read();
    copyAndEmpty("log.2");
    write(hole + hole + "c d\n");
    copyAndEmpty("log.1");
    write(hole + hole + hole + "e f\n");

    restart();

    assertThat(read()).containsExactly("c d", "e f");
  }

  @Test
  void hugeSparseFileBesideTheLogIsNotReadThrough() throws IOException {
    write("a b\n");
    read();
    try (var sparse = new RandomAccessFile(dir.resolve("lastlog").toFile(), "rw")) {
      sparse.setLength(1L << 39);
    }
    stamp(dir.resolve("lastlog"));
    rename("log.1");
    write("c d\n");

    assertThat(assertTimeoutPreemptively(Duration.ofSeconds(10), this::read))
        .containsExactly("c d");
  }

  @Test
  void filesThatAreRotatedAndDeletedDuringAnOutageAreStillRead() throws IOException {
    for (String line : List.of("a b\n", "c d\n", "e f\n")) {
      write(line);
      Path rotated = rename("log.1");
      log.poll();
      Files.delete(rotated);
    }

    assertThat(read()).containsExactly("a b", "c d", "e f");
  }

  @Test
  void copytruncateLosesOnlyTheUnreadLinesBetweenItsCopyAndItsTruncation() throws IOException {
    write("a b\n");
    read();
    write("in copy\n");
    stamp(Files.copy(path, dir.resolve("log.1")));
    write("read in-time\n");
    assertThat(read()).containsExactly("in copy", "read in-time");
    write("never read\n");
    stamp(Files.writeString(path, ""));
    write("e f\n");

    restart();

    assertThat(read()).containsExactly("e f");
  }
}
