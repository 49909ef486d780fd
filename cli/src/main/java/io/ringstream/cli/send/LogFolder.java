package io.ringstream.cli.send;

import com.google.common.collect.Maps;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** A followed log's name, and the files beside it that its rotations may have left. */
class LogFolder {
  /** What a rotation adds to a name: {@code .1}, or {@code -20260101.gz}. */
  private static final String ROTATED = "(\\.\\d|[_-]20\\d\\d)[\\d._:T-]*(\\.gz|\\.zst)?";

  private static final Pattern DATE =
      Pattern.compile(
          "(?<!\\d)20\\d\\d([._-]?\\d\\d){2}([T._-]?\\d\\d([:_-]?\\d\\d){1,2}|\\d\\d)?(?!\\d)");
  private static final Pattern LAST_NUMBER = Pattern.compile("(?<=[._-])\\d+(?=\\D*$)");

  private final Path log;
  private final Path scratch;
  private final Pattern rotatedName;
  private String rotatedShape = "";
  private String roughShape = "";

  /** {@code head} is how the file begins, once it is decompressed. */
  record Sibling(Path path, String key, long modifiedMillis, byte[] head) {}

  /** Files were being renamed, so what was found may lack one. The caller must look again. */
  static final class RotatingException extends IOException {
    private static final long serialVersionUID = 1;

    RotatingException() {
      super("it is being rotated");
    }
  }

  /** {@code scratch} is a folder to decompress files in. */
  LogFolder(Path log, Path scratch) {
    this.log = log.toAbsolutePath();
    this.scratch = scratch;
    this.rotatedName = rotationsOf(String.valueOf(log.getFileName()));
  }

  /** The file that has the log's name now, if any. */
  Optional<LogFile> openNamed() throws IOException {
    try {
      BasicFileAttributes now = attributes(log);
      return Optional.of(
          open(log, keyOf(now), now.lastModifiedTime().toMillis())
              .orElseThrow(RotatingException::new));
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

  LogFile open(Sibling sibling) throws IOException {
    try (InputStream raw = openAs(sibling.path(), sibling.key())) {
      raw.mark(Input.MAGIC_BYTES);
      boolean isCompressed = Input.isCompressed(raw.readNBytes(Input.MAGIC_BYTES));
      raw.reset();
      if (!isCompressed) {
        return open(sibling.path(), sibling.key(), sibling.modifiedMillis())
            .orElseThrow(RotatingException::new);
      }
      try (InputStream in = Input.decompressed(raw)) {
        var file = new LogFile(Input.spool(in, scratch), LogFile.NO_KEY, sibling.modifiedMillis());
        file.look();
        return file;
      }
    } catch (NoSuchFileException _) {
      throw new RotatingException();
    }
  }

  /**
   * The other files in the folder that were modified at that time or later, oldest first.
   *
   * @param maxZeros how far to look for the head of a file that is not named as a rotation: it may
   *     be a huge sparse one, such as lastlog
   */
  List<Sibling> modifiedSince(long millis, long maxZeros) throws IOException {
    Map<Path, BasicFileAttributes> listing = list();
    if (!rotationsIn(listing).equals(rotationsIn(list()))) {
      throw new RotatingException();
    }
    var siblings = new ArrayList<Sibling>();
    for (var entry : listing.entrySet()) {
      Path path = entry.getKey();
      String key = keyOf(entry.getValue());
      long modifiedMillis = entry.getValue().lastModifiedTime().toMillis();
      // While its original is still there, a compressed file is being written.
      Path original = Path.of(path.toString().replaceFirst("\\.(gz|zst)$", ""));
      if (modifiedMillis >= millis && (original.equals(path) || !listing.containsKey(original))) {
        siblings.add(new Sibling(path, key, modifiedMillis, headOf(path, key, maxZeros)));
      }
    }
    siblings.sort(Comparator.comparingLong(Sibling::modifiedMillis).thenComparing(Sibling::path));
    return siblings;
  }

  /**
   * Whether the name is that of a rotation of this log. With the number before the extension, it
   * may as well be another log's, unless it is a date.
   */
  boolean isRotation(Path path) {
    return rotatedName.matcher(String.valueOf(path.getFileName())).matches()
        || shapeOf(path).equals(rotatedShape);
  }

  /** A file of the log has turned up under this name, so others like it are the log's too. */
  void learnRotation(Path path) {
    if (!isRotation(path) && !withoutNumbers(nameOf(path)).equals(withoutNumbers(nameOf(log)))) {
      rotatedShape = shapeOf(path);
      roughShape = withoutNumbers(withoutLogsName(path));
    }
  }

  /** Whether the name differs from a rotation's only in numbers, as another log's may too. */
  boolean resemblesRotation(Path path) {
    return !isRotation(path) && withoutNumbers(withoutLogsName(path)).equals(roughShape);
  }

  FileChannel openChannel(Path path) throws IOException {
    return FileChannel.open(path);
  }

  /** Only the date may vary, or else the last number. Other digits tell fw1 from fw2. */
  private String shapeOf(Path path) {
    String name = withoutLogsName(path);
    return (DATE.matcher(name).find() ? DATE : LAST_NUMBER).matcher(name).replaceFirst("/#");
  }

  private String withoutLogsName(Path path) {
    String name = nameOf(path);
    String own = nameOf(log);
    String part = name.contains(own) ? own : own.replaceFirst("(?<=.)\\.[^.]*$", "");
    return name.replaceFirst(Pattern.quote(part), "/");
  }

  private static String withoutNumbers(String name) {
    return name.replaceAll("\\p{XDigit}{16,}|\\d+", "0");
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName()).replaceFirst("\\.(gz|zst)$", "");
  }

  private static Pattern rotationsOf(String name) {
    int dot = name.lastIndexOf('.') < 0 ? name.length() : name.lastIndexOf('.');
    String dated =
        Pattern.quote(name.substring(0, dot))
            + "[._-]20\\d\\d-?\\d\\d-?\\d\\d[\\d._:T-]*"
            + Pattern.quote(name.substring(dot))
            + "(\\.gz|\\.zst)?";
    return Pattern.compile(Pattern.quote(name) + ROTATED + "|" + dated);
  }

  private Map<Path, BasicFileAttributes> list() throws IOException {
    var listing = new HashMap<Path, BasicFileAttributes>();
    Path real = realPath();
    try (var entries = Files.list(real.resolveSibling("."))) {
      for (Path entry : entries.map(Path::normalize).filter(it -> !it.equals(real)).toList()) {
        try {
          listing.put(entry, attributes(entry));
        } catch (IOException gone) {
          if (isRotation(entry) && !Files.isSymbolicLink(entry)) {
            throw new RotatingException();
          }
        }
      }
    }
    listing.values().removeIf(attributes -> !attributes.isRegularFile());
    return listing;
  }

  private Map<Path, String> rotationsIn(Map<Path, BasicFileAttributes> listing) {
    return Maps.transformValues(Maps.filterKeys(listing, this::isRotation), LogFolder::keyOf);
  }

  private Path realPath() throws IOException {
    try {
      return log.toRealPath();
    } catch (NoSuchFileException amidRotation) {
      return log.normalize();
    }
  }

  /** An open file does not say which it is, so its path must name the same one before and after. */
  private Optional<LogFile> open(Path path, String key, long modifiedMillis) throws IOException {
    var file = new LogFile(openChannel(path), key, modifiedMillis);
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

  /** An unreadable file is listed all the same, so that it is reported if it is a rotation. */
  private byte[] headOf(Path path, String key, long maxZeros) throws RotatingException {
    try (InputStream raw = openAs(path, key);
        InputStream in = Input.decompressed(raw)) {
      return Fingerprint.readHead(in, isRotation(path) ? Long.MAX_VALUE : maxZeros);
    } catch (IOException failure) {
      if (isRotation(path)
          && (failure instanceof RotatingException || failure instanceof NoSuchFileException)) {
        throw new RotatingException();
      }
      return new byte[0];
    }
  }

  private static InputStream openAs(Path path, String key) throws IOException {
    var raw = new BufferedInputStream(Files.newInputStream(path));
    try {
      if (keyOf(attributes(path)).equals(key)) {
        return raw;
      }
    } catch (NoSuchFileException _) {
      // It has been renamed just now.
    }
    raw.close();
    throw new RotatingException();
  }

  private static BasicFileAttributes attributes(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }

  private static String keyOf(BasicFileAttributes attributes) {
    return String.valueOf(attributes.fileKey());
  }
}
