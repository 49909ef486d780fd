package io.ringstream.cli.send;

import com.google.common.base.CharMatcher;
import io.ringstream.cli.terminal.Failure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a followed log and its rotations, which it knows by their names alone. */
class Rotations {
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|zst|xz|bz2|lz4|zip|Z)$");
  private static final Pattern DATED = Pattern.compile("20\\d\\d[._/-]?\\d\\d|\\p{XDigit}{10}");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern NUMBER = Pattern.compile("@\\p{XDigit}+|\\d+");

  /** Some file systems keep times this coarsely, so a newer time may hide a further change. */
  private static final long TIME_STEP_MILLIS = 2000;

  private final Path log;
  private final @Nullable Path glob;
  private final Numbering numbering;
  private Path realLog;
  private Predicate<Path> isIgnored = _ -> false;

  /** An archive can be too large to list at every poll, so a listing lasts until these change. */
  private final Map<Path, Long> folderMillis = new HashMap<>();

  private long listedMillis;
  private List<Listed> listing = List.of();

  record Listed(Path path, String inode, long modifiedMillis, boolean isCompressed) {
    boolean isSameFile(Listed other) {
      return path.equals(other.path) && inode.equals(other.inode);
    }
  }

  Rotations(Path log, @Nullable Path glob) {
    this(log, glob, Numbering.UNSTATED);
  }

  /** {@code glob} is the pattern of {@code --rotated}, which replaces the usual names. */
  Rotations(Path log, @Nullable Path glob, Numbering numbering) {
    this.numbering = numbering;
    this.log = log.toAbsolutePath();
    this.realLog = this.log;
    this.glob = glob == null ? null : glob.toAbsolutePath();
    if (glob != null) {
      requirePattern(glob);
    }
  }

  /** Leaves these files out of the {@link #neighbours}. */
  void ignore(Predicate<Path> files) {
    isIgnored = files;
  }

  Numbering numbering() {
    return numbering;
  }

  /**
   * Those of the files whose names differ from that rotation's only in a number that is no date.
   */
  List<Listed> numberedLike(Listed rotation, List<Listed> files) {
    return isDated(rotation.path())
        ? List.of()
        : files.stream().filter(it -> isSameSeries(rotation, it) && !isDated(it.path())).toList();
  }

  /** Names give an order only within a series. Weekdays and the names of months give none. */
  boolean isSameSeries(Listed one, Listed other) {
    return series(one).equals(series(other));
  }

  /** The name up to its date, or else without its last number. */
  String series(Listed rotation) {
    String name = plainName(rotation);
    Matcher date = DATED.matcher(name);
    String rest =
        date.find() ? name.substring(0, date.start()) : name.replaceFirst("\\d+(?=\\D*$)", "");
    return rest.replaceAll("[._-]", "");
  }

  /** The highest of these names, in a form that can be compared with another such result. */
  String highestName(List<Listed> files) {
    return files.stream()
        .filter(it -> !isDated(it.path()))
        .map(it -> sortKey(plainName(it)))
        .max(Comparator.naturalOrder())
        .orElse("");
  }

  String plainName(Listed rotation) {
    return nameBelow(root(), withoutCompression(rotation.path()));
  }

  /** The file that has the log's name now, if any. */
  Optional<Listed> log() throws IOException {
    try {
      realLog = log.toRealPath();
      return Optional.of(describe(realLog, false));
    } catch (NoSuchFileException amidRotation) {
      return Optional.empty();
    }
  }

  LogFile open(Listed file) throws IOException {
    return new LogFile(file);
  }

  /** False too if it cannot be read. */
  boolean isEmpty(Listed rotation) {
    try (LogFile file = open(rotation)) {
      return file.peek(1).length == 0;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** As {@link #list}, but the times of modification may be out of date. */
  List<Listed> listNames() throws IOException {
    boolean isCurrent =
        folderMillis.entrySet().stream()
            .allMatch(
                it ->
                    it.getValue() == it.getKey().toFile().lastModified()
                        && it.getValue() + TIME_STEP_MILLIS < listedMillis);
    return isCurrent ? listing : list();
  }

  /** The rotations, oldest first: those with a number, then those with a date. */
  List<Listed> list() throws IOException {
    folderMillis.clear();
    listedMillis = System.currentTimeMillis();
    Path root = root();
    Set<Path> paths = Set.copyOf(glob == null ? entries(root, usualNames()) : expand(root, glob));
    var numbered =
        new TreeMap<String, Listed>(
            numbering == Numbering.HIGHEST_IS_NEWEST
                ? Comparator.<String>naturalOrder()
                : Comparator.<String>reverseOrder());
    var dated = new TreeMap<String, Listed>();
    for (Path path : paths) {
      Path plain = withoutCompression(path);
      boolean isCompressed = !plain.equals(path);
      // While its original is still there, a compressed file is being written.
      if (!(isCompressed && paths.contains(plain)) && Files.isRegularFile(path)) {
        String name = nameBelow(root, path);
        try {
          if (!isLog(path)) {
            (DATED.matcher(name).find() ? dated : numbered)
                .put(sortKey(name) + " " + path, describe(path, isCompressed));
          }
        } catch (NoSuchFileException _) {
          // It was renamed just now, which the next listing shows.
        }
      }
    }
    listing = Stream.concat(numbered.values().stream(), dated.values().stream()).toList();
    return listing;
  }

  /** The log may be a symbolic or a hard link to its newest dated file. */
  private boolean isLog(Path file) {
    try {
      return Files.isSameFile(file, realLog);
    } catch (IOException amidRotation) {
      return false;
    }
  }

  private Path root() {
    return glob == null ? realLog.resolveSibling("") : fixedFolder(glob);
  }

  private String nameBelow(Path root, Path rotation) {
    return withoutStem(root.relativize(rotation).toString());
  }

  /** A stem such as that of 2.log may also be a rotation's number, or a part of its date. */
  private String withoutStem(String name) {
    String stem = stemOf(realLog);
    if (!DIGITS.matchesAllOf(stem)) {
      return name.replace(stem, "");
    }
    Matcher whole = Pattern.compile("(?<!\\d)" + stem + "(?!\\d)").matcher(name);
    return whole.find(name.lastIndexOf('/') + 1)
        ? name.substring(0, whole.start()) + name.substring(whole.end())
        : name;
  }

  boolean isDated(Path rotation) {
    return DATED.matcher(nameBelow(root(), rotation)).find();
  }

  /** Files such as app.1.log, which logrotate's {@code extension} or another log may have made. */
  List<Listed> unclaimedBeside() {
    String stem = stemOf(realLog);
    String extension = String.valueOf(realLog.getFileName()).substring(stem.length());
    Pattern form = Pattern.compile(Pattern.quote(stem) + "\\.\\d+" + Pattern.quote(extension));
    return unclaimedIn(
        realLog.resolveSibling(""),
        usualNames().negate().and(name -> form.matcher(name.toString()).matches()));
  }

  /** Files with the usual names in a folder just below, unless it has a log of that name itself. */
  List<Listed> unclaimedBelow() {
    Predicate<Path> usual = usualNames();
    return readableEntries(realLog.resolveSibling("")).stream()
        .filter(it -> Files.isDirectory(it) && Files.notExists(it.resolve(realLog.getFileName())))
        .flatMap(folder -> unclaimedIn(folder, usual).stream())
        .toList();
  }

  /** The files with a usual name beside the log, if {@code --rotated} expects them elsewhere. */
  List<Listed> unarchived() {
    if (glob == null) {
      return List.of();
    }
    PathMatcher archived = matcher(glob);
    return filesIn(realLog.resolveSibling(""), usualNames(), 1).stream()
        .filter(it -> !archived.matches(it.path()) && listing.stream().noneMatch(it::isSameFile))
        .filter(it -> !isLog(it.path()))
        .toList();
  }

  /**
   * The files beside the log that begin with its name or have a usual one, but are no rotations.
   */
  List<Listed> neighbours() {
    Pattern form =
        Pattern.compile(Pattern.quote(String.valueOf(realLog.getFileName())) + "[._-].+");
    Predicate<Path> usual = usualNames();
    Predicate<Path> isRotation =
        glob == null
            ? it -> usual.test(withoutCompression(it).getFileName())
            : matcher(glob)::matches;
    return filesIn(
            realLog.resolveSibling(""),
            usual.or(name -> form.matcher(name.toString()).matches()),
            0)
        .stream()
        .filter(
            it -> !isRotation.test(it.path()) && !isLog(it.path()) && !isIgnored.test(it.path()))
        .toList();
  }

  /**
   * The files beside the log that are not named after it, newest first, unless a pattern says which
   * are its own.
   */
  List<Listed> others() {
    String name = String.valueOf(realLog.getFileName());
    Predicate<Path> isNamedAfterLog =
        usualNames().or(it -> it.toString().matches(Pattern.quote(name) + "([._-].+)?"));
    return glob != null
        ? List.of()
        : filesIn(realLog.resolveSibling(""), isNamedAfterLog.negate(), 0).stream()
            .filter(it -> !isLog(it.path()) && !isIgnored.test(it.path()))
            .sorted(Comparator.comparingLong(Listed::modifiedMillis).reversed())
            .toList();
  }

  /** What a neighbour such as app.log.err has in common with its own rotations. */
  String familyOf(String neighbour) {
    return withoutStem(neighbour).replaceFirst("[._-]*\\d.*", "");
  }

  /** Whether a file may have come to the log's folder, or left it, since that time. */
  boolean hasFolderChangedSince(long millis) {
    long changedMillis = realLog.resolveSibling("").toFile().lastModified();
    return changedMillis + TIME_STEP_MILLIS >= millis
        && changedMillis <= System.currentTimeMillis();
  }

  String pattern() {
    return glob == null ? "" : glob.toString();
  }

  /** There are none once {@code --rotated} has said which files are the log's. */
  private List<Listed> unclaimedIn(Path folder, Predicate<Path> name) {
    return glob == null ? filesIn(folder, name, 1) : List.of();
  }

  private static List<Listed> filesIn(Path folder, Predicate<Path> name, int minBytes) {
    var found = new ArrayList<Listed>();
    for (Path path : readableEntries(folder)) {
      Path plain = withoutCompression(path);
      try {
        if (name.test(plain.getFileName())
            && Files.isRegularFile(path)
            && Files.size(path) >= minBytes) {
          found.add(describe(path, !plain.equals(path)));
        }
      } catch (IOException _) {
        // It was renamed or deleted just now.
      }
    }
    return found;
  }

  private static List<Path> readableEntries(Path folder) {
    File[] entries = folder.toFile().listFiles();
    return entries == null ? List.of() : Stream.of(entries).map(File::toPath).sorted().toList();
  }

  /** FILE.1, FILE-20260101, STEM-20260101.EXTENSION, and the @TIME.s of svlogd's "current". */
  private Predicate<Path> usualNames() {
    var forms = new ArrayList<String>();
    for (Path named : List.of(log, realLog)) {
      String name = String.valueOf(named.getFileName());
      String stem = stemOf(named);
      forms.add(Pattern.quote(name) + "(\\.\\d|[_-]20\\d\\d[._-]?\\d)[\\d._:T-]*");
      forms.add(
          Pattern.quote(stem)
              + "[._-]20\\d\\d-?\\d\\d-?\\d\\d[\\d._:T-]*"
              + Pattern.quote(name.substring(stem.length())));
      if (name.equals("current")) {
        forms.add("@\\p{XDigit}{24}\\.[su]");
      }
    }
    Pattern usual = Pattern.compile(String.join("|", forms));
    return name -> usual.matcher(name.toString()).matches();
  }

  private List<Path> expand(Path root, Path pattern) throws IOException {
    List<Path> found = List.of(root);
    for (Path part : pattern.subpath(root.getNameCount(), pattern.getNameCount())) {
      var below = new ArrayList<Path>();
      for (Path folder : found) {
        below.addAll(entries(folder, matcher(part)::matches));
      }
      found = below;
    }
    return found;
  }

  private List<Path> entries(Path folder, Predicate<Path> name) throws IOException {
    folderMillis.put(folder, folder.toFile().lastModified());
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(
              it -> name.test(it.getFileName()) || name.test(withoutCompression(it).getFileName()))
          .toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    }
  }

  /** The last folder of a pattern before any wildcard. */
  private static Path fixedFolder(Path pattern) {
    return Path.of(pattern.toString().replaceFirst("[^/]*([*?\\[{].*)?$", ""));
  }

  /** Pads numbers, so that 9 comes before 10. */
  private static String sortKey(String name) {
    return NUMBER.matcher(name).replaceAll(number -> "%20s".formatted(number.group()));
  }

  private static String stemOf(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("(?<=.)\\.[^.]*$", "");
  }

  private static Path withoutCompression(Path file) {
    return Path.of(COMPRESSED.matcher(file.toString()).replaceFirst(""));
  }

  private static Listed describe(Path file, boolean isCompressed) throws IOException {
    var attributes = Files.readAttributes(file, BasicFileAttributes.class);
    String inode = String.valueOf(attributes.fileKey());
    return new Listed(file, inode, attributes.lastModifiedTime().toMillis(), isCompressed);
  }

  private static void requirePattern(Path glob) {
    try {
      glob.forEach(Rotations::matcher);
    } catch (PatternSyntaxException invalid) {
      throw new Failure("--rotated is no pattern: " + invalid.getDescription() + ".");
    }
    if (Files.isDirectory(glob)) {
      throw new Failure("--rotated takes a pattern of files, such as '/var/log/old/eve.json*'.");
    }
  }

  private static PathMatcher matcher(Path pattern) {
    return pattern.getFileSystem().getPathMatcher("glob:" + pattern);
  }
}
