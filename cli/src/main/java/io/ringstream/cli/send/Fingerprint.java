package io.ringstream.cli.send;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/**
 * Knows a log again by its content, under any name: by its first bytes, and by those just before an
 * offset in it. A name or an inode would not do, as both outlive a truncation.
 *
 * <pre>
 * | zeros | head |  …  | tail | offset
 * </pre>
 *
 * The zeros are the hole that a writer leaves in an emptied file if it does not append.
 */
record Fingerprint(long headOffset, int headBytes, String headHash, long offset, String tailHash) {
  static final int HEAD_BYTES = 4096;
  private static final int MAX_HEAD_BYTES = 128 << 10;
  static final int TAIL_BYTES = 1024;

  static Fingerprint of(long headOffset, byte[] head, long offset, byte[] tail) {
    return new Fingerprint(headOffset, head.length, hash(head), offset, hash(tail));
  }

  static String hash(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString().substring(0, 32);
  }

  /** Fewer bytes come back if the file ends first. */
  static byte[] read(FileChannel file, long from, long to) throws IOException {
    var bytes = ByteBuffer.allocate(Math.toIntExact(to - from));
    int count = 0;
    while (bytes.hasRemaining() && count >= 0) {
      count = file.read(bytes, from + bytes.position());
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  static int leadingZeros(byte[] bytes) {
    int zeros = 0;
    while (zeros < bytes.length && bytes[zeros] == 0) {
      zeros++;
    }
    return zeros;
  }

  /** The first bytes after any zeros, or none if there are more zeros than {@code maxZeros}. */
  static byte[] readHead(InputStream in, long maxZeros) throws IOException {
    byte[] head = in.readNBytes(HEAD_BYTES);
    long skipped = 0;
    for (int zeros = leadingZeros(head); zeros > 0; zeros = leadingZeros(head)) {
      skipped += zeros;
      if (skipped > maxZeros) {
        return new byte[0];
      }
      head = Bytes.concat(Arrays.copyOfRange(head, zeros, head.length), in.readNBytes(zeros));
    }
    int had = 0;
    while (had < head.length) {
      had = head.length;
      head = Bytes.concat(head, in.readNBytes(fullLength(head) - had));
    }
    return head;
  }

  /** The head that begins at {@code from}, as far as a file of that size has it. */
  static byte[] readHead(FileChannel file, long from, long size) throws IOException {
    byte[] head = {};
    int had = -1;
    while (had < head.length) {
      had = head.length;
      long to = Math.max(from + had, Math.min(size, from + fullLength(head)));
      head = Bytes.concat(head, read(file, from + had, to));
    }
    return head;
  }

  /** A head reaches well past any comments and the first line, which all files may have alike. */
  static int fullLength(byte[] head) {
    int at = 0;
    boolean isComment = true;
    while (isComment && at < head.length) {
      isComment = head[at] == '#';
      do {
        at++;
      } while (at < head.length && head[at - 1] != '\n');
    }
    return Math.clamp(at + HEAD_BYTES / 2L, HEAD_BYTES, MAX_HEAD_BYTES);
  }

  /** Whether a file's head can grow no more. If not, it is all that the file has. */
  static boolean isFull(byte[] head) {
    return head.length >= fullLength(head);
  }

  static long tailStart(long offset) {
    return Math.max(0, offset - TAIL_BYTES);
  }

  /** With the same head, and no tail to match. */
  Fingerprint movedTo(long newOffset) {
    return new Fingerprint(headOffset, headBytes, headHash, newOffset, "");
  }

  /** Older versions stored no more than {@link #HEAD_BYTES} of a head. */
  boolean hasWholeHead(byte[] head) {
    return (headBytes == head.length || headBytes == HEAD_BYTES) && matchesHead(head);
  }

  /** Whether that is its full head, and its tail comes later. */
  boolean reachesPast(byte[] head) {
    return isFull(head) && headBytes == head.length && offset > headOffset + headBytes;
  }

  boolean matchesHead(byte[] head) {
    return hash(Arrays.copyOf(head, Math.min(head.length, headBytes))).equals(headHash);
  }

  boolean matches(FileChannel file) throws IOException {
    return matchesHead(read(file, headOffset, headOffset + headBytes))
        && hash(read(file, tailStart(offset), offset)).equals(tailHash);
  }
}
