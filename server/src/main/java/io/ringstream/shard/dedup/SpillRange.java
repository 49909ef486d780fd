package io.ringstream.shard.dedup;

import io.ringstream.forest.file.ForestFileId;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The spills from {@code from} to before {@code to}, which name a file. A spill is one move of
 * producers from memory to disk. Every replica makes the same spills, and numbers them from 0.
 */
public record SpillRange(int from, int to) {
  private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,9})\\.producers");

  static SpillRange of(int spill) {
    return new SpillRange(spill, spill + 1);
  }

  /** Returns nothing if the name is not that of a finished file. */
  public static Optional<SpillRange> ofFile(Path file) {
    return Optional.of(NAME.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name ->
                new SpillRange(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))));
  }

  /** The files have the forest's kind of pages, whose checksums depend on such an id. */
  public ForestFileId pagesId() {
    return new ForestFileId(-1, 0, ForestFileId.Kind.RUN, from, to);
  }

  Path fileIn(Path folder) {
    return folder.resolve(from + "-" + to + ".producers");
  }

  int length() {
    return to - from;
  }

  boolean contains(int spill) {
    return from <= spill && spill < to;
  }

  boolean overlaps(SpillRange other) {
    return from < other.to && other.from < to;
  }
}
