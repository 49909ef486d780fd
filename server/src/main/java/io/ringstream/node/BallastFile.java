package io.ringstream.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.platform.disk.Ballast;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of random bytes, which no file system can compress. It holds no data, so it is never
 * synced or read. It grows with the data folder, because a purge of little data needs little room.
 */
final class BallastFile implements Ballast {
  /** Enough to erase the logs and rewrite the largest segment. */
  private static final long MAX_BYTES = 32 << 20;

  private static final int STORED_BYTES_PER_BYTE = 4;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(BallastFile.class);

  /** A data folder of this size, the ballast included, has the largest ballast. */
  static final long LARGE_FOLDER_BYTES = (STORED_BYTES_PER_BYTE + 1) * MAX_BYTES;

  private final Path file;
  private volatile boolean isReleased;

  BallastFile(Path data) {
    this.file = data.resolve("disk-ballast");
  }

  /** The size that suits a data folder of that size, on a disk with that margin. */
  long wantedBytes(long folderBytes, long marginBytes) {
    long most = Math.min(MAX_BYTES, marginBytes / 2);
    long bytes = Math.min(most, (folderBytes - bytes()) / STORED_BYTES_PER_BYTE);
    return Math.max(1, bytes / BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** A failed write is not fatal: something else may have taken the room meanwhile. */
  synchronized void resize(long bytes) {
    try (var channel = FileChannel.open(file, CREATE, WRITE)) {
      byte[] block = new byte[BLOCK_BYTES];
      while (channel.size() < bytes) {
        ThreadLocalRandom.current().nextBytes(block);
        FileIo.write(channel.position(channel.size()), ByteBuffer.wrap(block));
      }
      channel.truncate(bytes);
    } catch (IOException failure) {
      LOG.warn("Cannot write {}: {}", file, failure.getMessage());
      release();
      return;
    }
    if (isReleased) {
      isReleased = false;
      LOG.info("The disk has room for {} again", file);
    }
  }

  @Override
  public long bytes() {
    return file.toFile().length();
  }

  @Override
  public boolean isReleased() {
    return isReleased;
  }

  @Override
  public synchronized void release() {
    if (!isReleased) {
      isReleased = true;
      LOG.warn(
          "The disk has no room left, so {} is deleted. This node takes no links and only purges until that file fits again: free some space",
          file);
    }
    DurableFiles.deleteTree(file);
  }
}
