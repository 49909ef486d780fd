package io.ringstream.cli.send;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A followed log's name, and the files beside it that its rotations may have left. */
final class LogFolder {
  /** What a rotation adds to a name: {@code .1}, or {@code -20260101.gz}. */
  private static final String ROTATED = "[._-]\\d[\\d._:T-]*(\\.gz|\\.zst)?";

  private final Path log;
  private final Path scratch;

  /** {@code head} is how the file begins, once it is decompressed. */
  record Sibling(Path path, String key, long modifiedMillis, byte[] head) {}

  /** {@code scratch} is a folder to decompress files in. */
  LogFolder(Path log, Path scratch) {
    this.log = log.toAbsolutePath();
    this.scratch = scratch;
  }

  /** The file that has the log's name now, if any. */
  Optional<LogFile> openNamed() throws IOException {
    try {
      return open(log, attributes(log));
    } catch (NoSuchFileException amidRotation) {
      return Optional.empty();
    }
  }

  boolean isNamed(String key) throws IOException {
    try {
      return keyOf(attributes(log)).equals(key);
    } catch (NoSuchFileException amidRotation) {
      return false;
    }
  }

  /** Empty if the name has another file by now. */
  Optional<LogFile> open(Sibling sibling) throws IOException {
    try (InputStream raw = Files.newInputStream(sibling.path())) {
      if (!Input.isCompressed(raw.readNBytes(Input.MAGIC_BYTES))) {
        BasicFileAttributes now = attributes(sibling.path());
        return keyOf(now).equals(sibling.key()) ? open(sibling.path(), now) : Optional.empty();
      }
    } catch (NoSuchFileException amidRotation) {
      return Optional.empty();
    }
    try (InputStream in = Input.decompressed(Files.newInputStream(sibling.path()))) {
      var file = new LogFile(Input.spool(in, scratch), LogFile.NO_KEY, sibling.modifiedMillis());
      file.look();
      return Optional.of(file);
    }
  }

  /** The other files in the folder that were modified at that time or later, oldest first. */
  List<Sibling> modifiedSince(long millis) throws IOException {
    var siblings = new ArrayList<Sibling>();
    Path real = realPath();
    try (var entries = Files.list(real.resolveSibling("."))) {
      for (Path entry : entries.map(Path::normalize).filter(it -> !it.equals(real)).toList()) {
        describe(entry, millis).ifPresent(siblings::add);
      }
    }
    siblings.sort(Comparator.comparingLong(Sibling::modifiedMillis).thenComparing(Sibling::path));
    return siblings;
  }

  /**
   * Whether the name is that of a rotation of this log. With the number before the extension, it
   * may as well be another log's, unless it is a date.
   */
  boolean isRotation(Sibling sibling) {
    String name = String.valueOf(log.getFileName());
    int dot = name.lastIndexOf('.') < 0 ? name.length() : name.lastIndexOf('.');
    String dated =
        Pattern.quote(name.substring(0, dot))
            + "[._-]20\\d\\d-?\\d\\d-?\\d\\d[\\d._:T-]*"
            + Pattern.quote(name.substring(dot))
            + "(\\.gz|\\.zst)?";
    return String.valueOf(sibling.path().getFileName())
        .matches(Pattern.quote(name) + ROTATED + "|" + dated);
  }

  private Path realPath() throws IOException {
    try {
      return log.toRealPath();
    } catch (NoSuchFileException amidRotation) {
      return log.normalize();
    }
  }

  /** An open file does not say which it is, so its path must name the same one before and after. */
  private static Optional<LogFile> open(Path path, BasicFileAttributes before) throws IOException {
    var file =
        new LogFile(FileChannel.open(path), keyOf(before), before.lastModifiedTime().toMillis());
    boolean isSound = false;
    try {
      isSound = keyOf(attributes(path)).equals(file.key()) && file.look();
      return isSound ? Optional.of(file) : Optional.empty();
    } finally {
      if (!isSound) {
        file.close();
      }
    }
  }

  private static Optional<Sibling> describe(Path path, long sinceMillis) {
    try {
      BasicFileAttributes attributes = attributes(path);
      long modifiedMillis = attributes.lastModifiedTime().toMillis();
      if (!attributes.isRegularFile() || modifiedMillis < sinceMillis) {
        return Optional.empty();
      }
      return Optional.of(new Sibling(path, keyOf(attributes), modifiedMillis, headOf(path)));
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  /** An unreadable file is listed all the same, so that it is reported if it is a rotation. */
  private static byte[] headOf(Path path) {
    try (InputStream raw = Files.newInputStream(path);
        InputStream in = Input.decompressed(raw)) {
      return in.readNBytes(Fingerprint.HEAD_BYTES);
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }

  private static BasicFileAttributes attributes(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }

  private static String keyOf(BasicFileAttributes attributes) {
    return String.valueOf(attributes.fileKey());
  }
}
