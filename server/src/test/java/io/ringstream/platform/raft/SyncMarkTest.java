package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.Prerequisite;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkTest {
  private static final int INODE_AT = 16;
  private static final int BIRTH_AT = 24;
  private static final int CHECKSUM_AT = 32;

  /** As after {@code rm -r} and {@code cp -r}, where a file's times move in coarse steps. */
  @Test
  void aCopyIsKnownThoughItHasTheOldInodeAndWasWrittenAsItWasBorn(@TempDir Path folder)
      throws IOException {
    FileTime later = FileTime.from(birthOf(folder).toInstant().plusSeconds(60));
    Files.setLastModifiedTime(folder, later);
    Prerequisite.require(!birthOf(folder).equals(later), "a file system with times of birth");
    Path log = Files.createDirectory(folder.resolve("log"));
    Files.setLastModifiedTime(folder, later);
    new SyncMark(log).close();
    assertThat(SyncMark.isCopy(log)).isFalse();

    Path file = log.resolve(SyncMark.FILE);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    bytes.putLong(BIRTH_AT, 1).putInt(CHECKSUM_AT, FileIo.checksum(bytes, INODE_AT, CHECKSUM_AT));
    Files.write(file, bytes.array());
    Files.setLastModifiedTime(file, birthOf(file));

    assertThat(SyncMark.isCopy(log)).isTrue();
  }

  @Test
  void aLogThatEndsBeforeItsProgressNameHasBeenOverwritten(@TempDir Path log) throws IOException {
    var name = new ProgressName(log, -1);
    assertThat(CopiedLog.isIn(log)).isFalse();

    name.raise(7);
    assertThat(CopiedLog.isIn(log)).isTrue();

    name.lower(-1);
    assertThat(CopiedLog.isIn(log)).isFalse();
  }

  @Test
  void anOverwrittenLogIsRememberedUntilItHasCaughtUp(@TempDir Path folder) throws IOException {
    Path log = Files.createDirectory(folder.resolve("group"));
    new ProgressName(log, -1).raise(7);
    assertThat(CopiedLog.note(log, 1).wentBack()).isTrue();
    new ProgressName(log, -1).lower(-1);
    assertThat(RaftLogVerifier.isOverwritten(folder)).isTrue();

    Files.createFile(log.resolve("reached--2")); // As a second copy leaves it.
    CopiedLog copiedAgain = CopiedLog.note(log, 1);
    assertThat(copiedAgain.wentBack()).isTrue();

    copiedAgain.forget();
    assertThat(RaftLogVerifier.isOverwritten(folder)).isFalse();
  }

  private static FileTime birthOf(Path path) throws IOException {
    return (FileTime) Files.getAttribute(path, "creationTime");
  }
}
