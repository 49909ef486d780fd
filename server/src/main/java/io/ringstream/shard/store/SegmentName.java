package io.ringstream.shard.store;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of a closed segment's file, such as {@code 000000000001048576-17.segment}. */
record SegmentName(long from, long serial) {
  private static final int POSITION_DIGITS = 18;
  private static final Pattern FORM = Pattern.compile("(\\d{18})-(\\d{1,18})\\.segment");

  static Optional<SegmentName> of(Path file) {
    Matcher name = FORM.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        ? Optional.of(new SegmentName(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        : Optional.empty();
  }

  Path in(Path directory) {
    String digits = Long.toString(from);
    String padding = "0".repeat(POSITION_DIGITS - digits.length());
    return directory.resolve(padding + digits + "-" + serial + ".segment");
  }
}
