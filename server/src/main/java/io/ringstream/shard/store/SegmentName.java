package io.ringstream.shard.store;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a closed segment's main file, such as {@code 000000000001048576-17.segment}. Its side
 * file ends in {@code .side} instead.
 */
record SegmentName(long from, long serial) {
  static final String SIDE_SUFFIX = ".side";

  static final String SUMMARY_SUFFIX = ".summary";
  private static final int POSITION_DIGITS = 18;
  private static final Pattern FORM = Pattern.compile("(\\d{18})-(\\d{1,18})\\.segment");

  static Optional<SegmentName> of(Path file) {
    Matcher name = FORM.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        ? Optional.of(new SegmentName(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        : Optional.empty();
  }

  Path in(Path directory) {
    return directory.resolve(stem() + ".segment");
  }

  Path sideIn(Path directory) {
    return directory.resolve(stem() + SIDE_SUFFIX);
  }

  Path summaryIn(Path directory) {
    return directory.resolve(stem() + SUMMARY_SUFFIX);
  }

  /** The side file in the folder of that other file. */
  Path sideNextTo(Path file) {
    return file.resolveSibling(stem() + SIDE_SUFFIX);
  }

  private String stem() {
    String digits = Long.toString(from);
    String padding = "0".repeat(POSITION_DIGITS - digits.length());
    return padding + digits + "-" + serial;
  }
}
