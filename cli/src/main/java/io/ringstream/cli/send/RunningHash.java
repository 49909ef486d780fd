package io.ringstream.cli.send;

import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** Hashes a file from its start, and can give the {@link Fingerprint} at any point on the way. */
final class RunningHash {
  private static final int HEAD_BYTES = 4096;

  private final MessageDigest digest;
  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private long length;
  private boolean endsMidLine;

  RunningHash() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  void add(byte[] bytes, int from, int to) {
    if (to > from) {
      digest.update(bytes, from, to - from);
      head.write(bytes, from, Math.min(to - from, HEAD_BYTES - head.size()));
      length += to - from;
      endsMidLine = bytes[to - 1] != '\n';
    }
  }

  long length() {
    return length;
  }

  boolean endsMidLine() {
    return endsMidLine;
  }

  Fingerprint fingerprint() {
    var sample = new Fingerprint.Sample(0, head.size(), Fingerprint.hash(head.toByteArray()));
    try {
      byte[] sum = ((MessageDigest) digest.clone()).digest();
      return new Fingerprint(length, HexFormat.of().formatHex(sum), List.of(sample));
    } catch (CloneNotSupportedException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
