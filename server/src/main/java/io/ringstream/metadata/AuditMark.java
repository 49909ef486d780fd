package io.ringstream.metadata;

import com.google.common.primitives.Longs;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The number of an entry in the newest file that this node's audit log has had. It is kept outside
 * that log, so that {@code check} can miss its files.
 */
public final class AuditMark {
  public static final String FILE = "audit-mark";

  private static final int MAGIC = 0x5253414d; // RSAM

  private final Path file;
  private long number;

  public AuditMark(Path file) {
    this.file = file;
    try {
      number = read(file);
    } catch (CorruptFileException | UncheckedIOException _) {
      // It is written again.
    }
  }

  /** 0 if there is no mark. */
  public static long read(Path file) throws CorruptFileException {
    return Files.exists(file) ? Longs.fromByteArray(ChecksummedFile.read(file, MAGIC)) : 0;
  }

  /** 0 if the mark is missing or damaged. */
  public long number() {
    return number;
  }

  /** Writes only when the log has a new file. Only one thread may call. */
  public void follow(ArchiveLog audit) {
    long first = audit.startOfNewestFile();
    if (first > number) {
      ChecksummedFile.write(file, MAGIC, Longs.toByteArray(first));
      number = first;
    }
  }
}
