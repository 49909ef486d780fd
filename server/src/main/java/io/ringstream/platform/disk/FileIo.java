package io.ringstream.platform.disk;

import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes whole buffers. It works in slices, because the JDK copies each one through a
 * direct buffer of the same size, which the calling thread then keeps. Each call is timed in {@link
 * DiskCalls}.
 */
public final class FileIo {
  private static final Logger LOG = LoggerFactory.getLogger(FileIo.class);
  private static final int SLICE_BYTES = 128 * 1024;

  private FileIo() {}

  /** Writes all that remains in {@code bytes} at the channel's position. */
  public static void write(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      try (var _ = DiskCalls.begin()) {
        int written = channel.write(nextSlice(bytes));
        bytes.position(bytes.position() + written);
      }
    }
  }

  /** Like {@link FileChannel#force}. */
  public static void sync(FileChannel channel, boolean metadataToo) throws IOException {
    SyncGuard.beforeSync();
    try (var _ = DiskCalls.beginSyncOf(channel.size())) {
      channel.force(metadataToo);
    }
  }

  /**
   * Like a sync, it keeps what a growing file has waiting for the disk small. But where it can, it
   * lets the disk work on the newest bytes while the caller goes on, so a real sync must follow.
   * That one reports any failure of these writes.
   */
  public static void writeBehind(FileChannel channel, Path path) throws IOException {
    SyncGuard.beforeSync();
    boolean hasBegun;
    try (var _ = DiskCalls.beginSyncOf(channel.size())) {
      hasBegun = PageCache.writeBehind(path);
    }
    if (!hasBegun) {
      sync(channel, false);
    }
  }

  /** An unbuffered stream that writes in the same way. Closing it leaves the channel open. */
  static OutputStream streamTo(FileChannel channel) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        FileIo.write(channel, ByteBuffer.wrap(bytes, from, length));
      }
    };
  }

  /** Fills what remains of {@code into} from {@code offset} on. False if the file ends first. */
  public static boolean read(FileChannel channel, long offset, ByteBuffer into) throws IOException {
    for (long at = offset; into.hasRemaining(); ) {
      int read;
      try (var _ = DiskCalls.begin()) {
        read = channel.read(nextSlice(into), at);
      }
      if (read < 0) {
        return false;
      }
      into.position(into.position() + read);
      at += read;
    }
    return true;
  }

  /**
   * Like {@link #read}, but also false at a bad sector, which then passes for damage. Only for
   * files that can be made again, or that are kept when they are damaged, since the failure may
   * pass.
   */
  public static boolean readIntact(FileChannel channel, long offset, ByteBuffer into)
      throws ClosedChannelException {
    try {
      return read(channel, offset, into);
    } catch (ClosedChannelException closed) {
      throw closed;
    } catch (IOException badSector) {
      LOG.warn("A read of the disk failed: {}", badSector.getMessage());
      FailedReads.note();
      return false;
    }
  }

  /** The CRC32C of the bytes at [from, to) of a buffer, whose position stays where it is. */
  public static int checksum(ByteBuffer bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes.slice(from, to - from));
    return (int) crc.getValue();
  }

  private static ByteBuffer nextSlice(ByteBuffer bytes) {
    return bytes.slice(bytes.position(), Math.min(bytes.remaining(), SLICE_BYTES));
  }
}
