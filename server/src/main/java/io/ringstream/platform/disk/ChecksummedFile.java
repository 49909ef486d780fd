package io.ringstream.platform.disk;

import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A file that is written and read whole, names its format and ends in a checksum.
 *
 * <pre>
 * magic i32 | version i32 | payload | CRC32C of all before it
 * </pre>
 */
public final class ChecksummedFile {
  /** Release 0.1 reads only version 1. It would skip newer fields, so it must refuse our files. */
  private static final int VERSION = 2;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  private interface Read {
    boolean into(FileChannel channel, long offset, ByteBuffer bytes) throws IOException;
  }

  private ChecksummedFile() {}

  /** Replaces the file durably and all at once. {@code magic} says what kind of file it is. */
  public static void write(Path file, int magic, byte[] payload) {
    DurableFiles.write(file, framed(magic, payload));
  }

  /** The same for a payload that is too large to be held in memory. */
  public static void write(Path file, int magic, FileContent payload) {
    DurableFiles.write(
        file,
        out -> {
          var summed = new CheckedOutputStream(out, new CRC32C());
          var data = new DataOutputStream(summed);
          data.writeInt(magic);
          data.writeInt(VERSION);
          payload.writeTo(data);
          data.writeInt((int) summed.getChecksum().getValue());
        });
  }

  /**
   * Like {@link #read}, but the payload stays on disk. The file must not change while it is used.
   */
  public static ByteSource verify(Path file, int magic) throws CorruptFileException {
    try (var channel = FileChannel.open(file)) {
      long payloadBytes = channel.size() - OVERHEAD_BYTES;
      if (payloadBytes < 0) {
        throw new CorruptFileException(file, "its length is impossible");
      }
      var summed = new CheckedInputStream(Channels.newInputStream(channel), new CRC32C());
      var data = new DataInputStream(summed);
      ByteBuffer header = ByteBuffer.wrap(data.readNBytes(HEADER_BYTES));
      ByteStreams.exhaust(ByteStreams.limit(data, payloadBytes));
      int computed = (int) summed.getChecksum().getValue();
      requireSound(file, computed == data.readInt(), header, magic);
      return MoreFiles.asByteSource(file).slice(HEADER_BYTES, payloadBytes);
    } catch (EOFException _) {
      throw new CorruptFileException(file, "it ends early");
    } catch (CorruptFileException damage) {
      throw damage;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file, e);
    }
  }

  /** For a file that can be made again: a crash may leave it damaged. */
  public static void writeUnsynced(Path file, int magic, byte[] payload) {
    try {
      Files.write(file, framed(magic, payload));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file, e);
    }
  }

  /** The payload of a file that was read by other means. {@code file} is only for messages. */
  public static byte[] unframed(Path file, byte[] bytes, int magic) throws CorruptFileException {
    if (bytes.length < OVERHEAD_BYTES) {
      throw new CorruptFileException(file, "its length is impossible");
    }
    return payloadOf(file, ByteBuffer.wrap(bytes), magic);
  }

  /** The bytes of a file that is written by other means. */
  public static byte[] framed(int magic, byte[] payload) {
    ByteBuffer bytes = ByteBuffer.allocate(OVERHEAD_BYTES + payload.length);
    bytes.putInt(magic).putInt(VERSION).put(payload);
    bytes.putInt(FileIo.checksum(bytes, 0, bytes.position()));
    return bytes.array();
  }

  /**
   * The payload of a file, which must exist.
   *
   * @throws NewerFormatException if a later release wrote it
   */
  public static byte[] read(Path file, int magic) throws CorruptFileException {
    return payloadOf(file, readWhole(file, FileIo::read), magic);
  }

  /** Like {@link #read}, for a file that can be made again. See {@link FileIo#readIntact}. */
  public static byte[] readIntact(Path file, int magic) throws CorruptFileException {
    return payloadOf(file, readWhole(file, FileIo::readIntact), magic);
  }

  private static byte[] payloadOf(Path file, ByteBuffer bytes, int magic)
      throws CorruptFileException {
    int end = bytes.limit() - Integer.BYTES;
    requireSound(file, bytes.getInt(end) == FileIo.checksum(bytes, 0, end), bytes, magic);
    return Arrays.copyOfRange(bytes.array(), HEADER_BYTES, end);
  }

  private static void requireSound(Path file, boolean checksumIsRight, ByteBuffer header, int magic)
      throws CorruptFileException {
    // The checksum comes first, so that a flipped bit is never taken for a newer version.
    if (!checksumIsRight) {
      throw new CorruptFileException(file, "its checksum is wrong");
    }
    if (header.getInt() != magic) {
      throw new CorruptFileException(file, "it is another kind of file");
    }
    int version = header.getInt();
    if (version < 1 || version > VERSION) {
      throw new NewerFormatException(file, version, VERSION);
    }
  }

  private static ByteBuffer readWhole(Path file, Read read) throws CorruptFileException {
    try (var channel = FileChannel.open(file)) {
      long size = channel.size();
      if (size >= OVERHEAD_BYTES && size <= Integer.MAX_VALUE) {
        ByteBuffer bytes = ByteBuffer.allocate((int) size);
        if (read.into(channel, 0, bytes)) {
          return bytes.flip();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file, e);
    }
    throw new CorruptFileException(file, "its length is impossible, or it cannot be read");
  }
}
