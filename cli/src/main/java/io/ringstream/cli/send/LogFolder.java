package io.ringstream.cli.send;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Maps;
import io.ringstream.cli.terminal.Failure;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A followed log's name, and the files that its rotations may have left. */
class LogFolder {
  private final Path log;
  private final Path scratch;
  private final RotationNames names;
  private final @Nullable RotationGlob glob;

  /** The real folder of the file that had the log's name at the last listing. */
  private Path home;

  /** A folder below that, in which a file of the log has turned up, as with logrotate's olddir. */
  private @Nullable Path archive;

  /** {@code head} is how the file begins, once it is decompressed. */
  record Sibling(Path path, String key, long modifiedMillis, long size, byte[] head) {}

  /** Files were being renamed, so what was found may lack one. The caller must look again. */
  static final class RotatingException extends IOException {
    private static final long serialVersionUID = 1;

    RotatingException() {
      super("it is being rotated");
    }
  }

  /**
   * @param scratch a folder to decompress files in
   * @param glob which files are the rotations, if the user has said so
   */
  LogFolder(Path log, Path scratch, @Nullable RotationGlob glob) {
    this.log = log.toAbsolutePath();
    this.scratch = scratch;
    this.names = new RotationNames(log);
    this.glob = glob;
    this.home = folderOf(this.log);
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
      raw.mark(Input.OTHER_MAGIC_BYTES);
      byte[] start = raw.readNBytes(Input.OTHER_MAGIC_BYTES);
      raw.reset();
      if (Input.isPackedOtherwise(start)) {
        throw new IOException("it is compressed, and not with gzip or zstd");
      }
      if (!Input.isCompressed(start)) {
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
   * The other files that were modified at that time or later, oldest first, in the folders that are
   * known to have rotations.
   *
   * @param maxZeros how far to look for the head of a file that is not named as a rotation: it may
   *     be a huge sparse one, such as lastlog
   */
  List<Sibling> modifiedSince(long millis, long maxZeros) throws IOException {
    Map<Path, BasicFileAttributes> listing = list();
    if (!rotationsIn(listing).equals(rotationsIn(list()))) {
      throw new RotatingException();
    }
    return siblings(listing, millis, maxZeros);
  }

  /** The same in all the folders directly below the log's, for names that have the log's stem. */
  List<Sibling> modifiedBelow(long millis, long maxZeros) throws IOException {
    Map<Path, BasicFileAttributes> listing = listBelow();
    if (!rotationsIn(listing).equals(rotationsIn(listBelow()))) {
      throw new RotatingException();
    }
    return siblings(listing, millis, maxZeros);
  }

  @Nullable String archive() {
    return archive == null ? null : archive.toString();
  }

  void restoreArchive(@Nullable String stored) {
    archive = stored == null ? null : Path.of(stored);
  }

  /** The inodes of the files that {@link #modifiedSince} chooses from. */
  Set<String> keys() throws IOException {
    return list().values().stream().map(LogFolder::keyOf).collect(Collectors.toSet());
  }

  private List<Sibling> siblings(Map<Path, BasicFileAttributes> listing, long millis, long maxZeros)
      throws IOException {
    var siblings = new ArrayList<Sibling>();
    for (var entry : listing.entrySet()) {
      Path path = entry.getKey();
      String key = keyOf(entry.getValue());
      long modifiedMillis = entry.getValue().lastModifiedTime().toMillis();
      // While its original is still there, a compressed file is being written.
      Path original = Path.of(path.toString().replaceFirst("\\.(gz|zst)$", ""));
      if (modifiedMillis >= millis && (original.equals(path) || !listing.containsKey(original))) {
        siblings.add(
            new Sibling(
                path, key, modifiedMillis, entry.getValue().size(), headOf(path, key, maxZeros)));
      }
    }
    siblings.sort(Comparator.comparingLong(Sibling::modifiedMillis).thenComparing(Sibling::path));
    return siblings;
  }

  /** Whether the file surely had the log's name once. */
  boolean isRotation(Path path) {
    if (glob != null) {
      return glob.matches(path);
    }
    return (folderOf(path).equals(home) || folderOf(path).equals(archive))
        && names.isRotation(path);
  }

  /** A file of the log has turned up under this name, so others like it are the log's too. */
  void learnRotation(Path path) {
    archive = folderOf(path).equals(home) ? archive : folderOf(path);
    names.learn(path, !Files.isSymbolicLink(log));
  }

  /** Whether the file may be a rotation, and may as well be another log's. */
  boolean resemblesRotation(Path path) {
    return glob == null && !isRotation(path) && names.resemblesRotation(path);
  }

  /** Whether a file of the log has turned up under a name from which no other follows. */
  boolean hasUnforeseeableNames() {
    return glob == null && names.areUnforeseeable();
  }

  /** Refuses to pass a file that is as likely to be the log's as not. */
  void requireUnambiguous(Path path) {
    if (names.isAmbiguous(path)) {
      throw new Failure(
          path + " may be a rotation of it or another log's: name its rotations with --rotated.");
    }
  }

  /** Whether the file is named as a rotation, in a folder that has no such log of its own. */
  boolean mayBeArchived(Path path) {
    return glob == null
        && names.isRotation(path)
        && Files.notExists(path.resolveSibling(String.valueOf(log.getFileName())));
  }

  boolean hasLogsStem(Path path) {
    return names.hasLogsStem(path);
  }

  /** Whether the user has said where the rotations are. */
  boolean knowsAllRotations() {
    return glob != null;
  }

  FileChannel openChannel(Path path) throws IOException {
    return FileChannel.open(path);
  }

  private Map<Path, BasicFileAttributes> list() throws IOException {
    Path real = realPath();
    home = folderOf(real);
    var folders = new HashSet<>(Set.of(home));
    if (glob != null) {
      folders.addAll(glob.findFolders());
    } else if (archive != null) {
      // An archive may have a folder for each day.
      String shape = RotationNames.withoutNumbers(archive.toString());
      subfolders().stream()
          .filter(it -> RotationNames.withoutNumbers(it.toString()).equals(shape))
          .forEach(folders::add);
    }
    var listing = new HashMap<Path, BasicFileAttributes>();
    for (Path folder : folders) {
      boolean needsAll = glob == null || folder.equals(home);
      addFiles(folder, it -> !it.equals(real) && (needsAll || isRotation(it)), listing);
    }
    return listing;
  }

  private Map<Path, BasicFileAttributes> listBelow() throws IOException {
    var listing = new HashMap<Path, BasicFileAttributes>();
    for (Path folder : glob == null ? subfolders() : List.<Path>of()) {
      addFiles(folder, names::hasLogsStem, listing);
    }
    return listing;
  }

  /** A listing must not lack such a file because it was being renamed. */
  private boolean mayBeRotation(Path path) {
    return isRotation(path) || mayBeArchived(path);
  }

  private void addFiles(Path folder, Predicate<Path> wanted, Map<Path, BasicFileAttributes> listing)
      throws IOException {
    for (Path entry : entriesOf(folder).stream().filter(wanted).toList()) {
      try {
        BasicFileAttributes attributes = attributes(entry);
        if (attributes.isRegularFile()) {
          listing.put(entry, attributes);
        }
      } catch (IOException gone) {
        if (mayBeRotation(entry) && !Files.isSymbolicLink(entry)) {
          throw new RotatingException();
        }
      }
    }
  }

  private List<Path> subfolders() throws IOException {
    return entriesOf(home).stream()
        .filter(it -> Files.isDirectory(it, NOFOLLOW_LINKS) && Files.isReadable(it))
        .toList();
  }

  private List<Path> entriesOf(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries.toList();
    } catch (NoSuchFileException removed) {
      return List.of();
    }
  }

  private static Path folderOf(Path file) {
    return file.resolveSibling(".").normalize();
  }

  private Map<Path, String> rotationsIn(Map<Path, BasicFileAttributes> listing) {
    return Maps.transformValues(Maps.filterKeys(listing, this::mayBeRotation), LogFolder::keyOf);
  }

  private Path realPath() throws IOException {
    try {
      return log.toRealPath();
    } catch (NoSuchFileException amidRotation) {
      return home.resolve(String.valueOf(log.getFileName()));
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
      if (mayBeRotation(path)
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
