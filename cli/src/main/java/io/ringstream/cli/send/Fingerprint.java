package io.ringstream.cli.send;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * Identifies a file, under any name, by the first {@code length} bytes of its content.
 *
 * @param sha256 of all those bytes. It is empty in a place that 0.2.1 saved, which has only
 *     samples.
 * @param samples short ranges of the content, which rule out other files without reading them
 *     through
 */
record Fingerprint(long length, String sha256, List<Sample> samples) {
  static final Fingerprint NOTHING = new Fingerprint(0, "", List.of());

  record Sample(long offset, int length, String hash) {}

  static String hash(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString().substring(0, 32);
  }
}
