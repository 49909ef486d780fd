package io.ringstream.platform.config;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a path that a user gave. Left to itself, Java takes {@code s3://x} for a local folder. */
public final class LocalPath {
  /** A URL's scheme, or a host as scp names it. A colon alone is usual in Zeek's file names. */
  private static final Pattern REMOTE = Pattern.compile("[\\w.+@:-]+://?");

  private LocalPath() {}

  /**
   * Converts the text to a path, which need not exist.
   *
   * @throws IllegalArgumentException if the text names a place on another machine
   */
  public static Path parse(String text) {
    Matcher remote = REMOTE.matcher(text);
    if (remote.lookingAt()) {
      // The rest of a URL may hold a password.
      throw new IllegalArgumentException(
          "only a path on this machine is supported, and this begins with "
              + remote.group()
              + " as a remote address does. Name a local or mounted path, and copy to or from the remote place with its own tool");
    }
    return Path.of(text);
  }
}
