package io.ringstream.cli.send;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.PatternSyntaxException;

/** {@code --rotated}: the user's word for which files are the rotations of a followed log. */
final class RotationGlob {
  private final Path glob;
  private final PathMatcher names;
  private Set<Path> folders = Set.of();

  RotationGlob(Path glob) {
    this.glob = glob.toAbsolutePath();
    try {
      this.glob.forEach(RotationGlob::matcher);
      this.names = matcher(this.glob.getName(this.glob.getNameCount() - 1));
    } catch (PatternSyntaxException invalid) {
      throw new Failure("--rotated is no pattern: " + invalid.getDescription() + ".");
    }
    if (this.glob.getParent() == null || Files.isDirectory(glob)) {
      throw new Failure("--rotated takes a pattern of files, such as '/var/log/old/eve.json*'.");
    }
  }

  /** Finds the real paths of the folders that the pattern names now. */
  Set<Path> findFolders() throws IOException {
    List<Path> found = List.of(glob.resolve("/"));
    for (int at = 0; at < glob.getNameCount() - 1; at++) {
      var below = new ArrayList<Path>();
      for (Path folder : found) {
        below.addAll(expand(folder, glob.getName(at).toString()));
      }
      found = below;
    }
    var real = new HashSet<Path>();
    for (Path folder : found) {
      if (Files.isDirectory(folder)) {
        real.add(folder.toRealPath());
      }
    }
    folders = real;
    return real;
  }

  boolean matches(Path path) {
    return folders.contains(path.getParent())
        && (names.matches(path.getFileName())
            || names.matches(Path.of(RotationNames.nameOf(path))));
  }

  private static List<Path> expand(Path folder, String pattern) throws IOException {
    if (pattern.chars().noneMatch(it -> "*?[{".indexOf(it) >= 0)) {
      return List.of(folder.resolve(pattern));
    }
    var entries = new ArrayList<Path>();
    try (var matches = Files.newDirectoryStream(folder, pattern)) {
      matches.forEach(entries::add);
    } catch (NoSuchFileException | NotDirectoryException _) {
      // Nothing has been rotated there yet.
    }
    return entries;
  }

  private static PathMatcher matcher(Path pattern) {
    return pattern.getFileSystem().getPathMatcher("glob:" + pattern);
  }
}
