package io.ringstream.platform.raft;

import com.google.common.primitives.Longs;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * Remembers that a log's files were copied, until its member has proved that it lacks nothing. The
 * copy may be an old one, and its bytes cannot tell. The file system can: see {@link
 * SyncMark#isCopy} and {@link ProgressName}.
 *
 * @param lastTerm of the log's last entry when the copy was found
 * @param wentBack the copy was written over a later state of the log, so it is no move
 */
record CopiedLog(Path folder, long lastTerm, boolean wentBack) {
  static final String FILE = "copied";

  static final int MAGIC = 0x52534350; // RSCP

  /** Also true if that was found at an earlier start, and the member has not caught up since. */
  static boolean isIn(Path folder) throws IOException {
    return Files.exists(folder.resolve(FILE)) || isFresh(folder);
  }

  /** Opening the log removes the evidence, so a finding stands until the member has caught up. */
  static boolean hasGoneBack(Path folder) throws IOException {
    return read(folder).filter(CopiedLog::wentBack).isPresent()
        || ProgressName.isAheadOfLog(folder);
  }

  private static Optional<CopiedLog> read(Path folder) {
    if (Files.notExists(folder.resolve(FILE))) {
      return Optional.empty();
    }
    try {
      byte[] noted = ChecksummedFile.read(folder.resolve(FILE), MAGIC);
      return Optional.of(
          new CopiedLog(folder, Longs.fromByteArray(noted), noted.length > Long.BYTES));
    } catch (CorruptFileException _) {
      return Optional.empty();
    }
  }

  private static boolean isFresh(Path folder) throws IOException {
    return SyncMark.isCopy(folder) || ProgressName.isOverwritten(folder);
  }

  /** Must come before the log is repaired or opened, which renews its mark. */
  static CopiedLog note(Path folder, long lastTerm) throws IOException {
    Optional<CopiedLog> noted = read(folder);
    if (noted.isPresent() && !isFresh(folder)) {
      return noted.get();
    }
    boolean wentBack = hasGoneBack(folder);
    // One more byte says so, and version 0.3.0 ignores it.
    ChecksummedFile.write(
        folder.resolve(FILE),
        MAGIC,
        Arrays.copyOf(Longs.toByteArray(lastTerm), Long.BYTES + (wentBack ? 1 : 0)));
    return new CopiedLog(folder, lastTerm, wentBack);
  }

  VoteCounter.Memory memory(LogEntryId last) {
    if (last.term() > lastTerm) {
      return VoteCounter.Memory.COPIED_BUT_LED;
    }
    return wentBack ? VoteCounter.Memory.EMPTY : VoteCounter.Memory.COPIED;
  }

  void forget() {
    DurableFiles.deleteTree(folder.resolve(FILE));
  }
}
