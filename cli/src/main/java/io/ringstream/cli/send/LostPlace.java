package io.ringstream.cli.send;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A log's files do not show where to go on. The message tells the user what to pass. */
final class LostPlace extends Exception {
  private static final long serialVersionUID = 1;

  private LostPlace(String message) {
    super(message);
  }

  Failure asFailure(Place last) {
    return new Failure(
        getMessage()
            + (last.hasSentAny()
                ? " The last line that was sent was line %d of its file.".formatted(last.line() - 1)
                : " Nothing has been sent yet."));
  }

  static LostPlace noFile() {
    return new LostPlace(
        """
        the file that was being read has been edited, deleted, or rotated to a name that is not known. \
        If it was rotated, say where to, as in --rotated '/var/log/old/eve.json*'. \
        If not, start once with --resume-at FILE to send FILE and all newer files, or with \
        --resume-at FILE:LINE to begin at that line.""");
  }

  static LostPlace severalFiles(List<Path> paths) {
    return new LostPlace(
        "%d files begin with all the lines that were last sent, from %s to %s. Start once with --resume-at FILE, and name the one that they were sent from."
            .formatted(paths.size(), paths.getFirst(), paths.getLast()));
  }

  static LostPlace unknownAge(List<Path> changed, Path anchor) {
    return new LostPlace(
        """
        the names of the rotations do not show whether these changed files are old or new: %s. \
        Send any that are new without --follow. Then start once with --resume-at %s, which skips them."""
            .formatted(named(changed), anchor));
  }

  static LostPlace unknownSuccessors(Path first, List<Path> others) {
    return new LostPlace(
        """
        the names of the rotations do not show whether these files are newer than %s: %s. \
        Send what is missing from the rotations without --follow. Then start once with --resume-at and the log itself."""
            .formatted(first, named(others)));
  }

  static LostPlace unknownOrder(Path one, Path other) {
    return new LostPlace(
        """
        %s and %s do not seem to be in logrotate's order, in which the lowest number is the newest. \
        If the numbers count up, add --newest-number highest from now on. \
        If not, add --newest-number lowest."""
            .formatted(one, other));
  }

  static LostPlace unknownNames(List<Path> paths) {
    return new LostPlace(
        """
        these files may be rotations that have not been sent, or may belong to another log: %s. \
        Say which files are this log's rotations, as in --rotated '/var/log/app.*.log'. \
        If no pattern covers them all, send the others without --follow."""
            .formatted(named(paths)));
  }

  private static String named(List<Path> paths) {
    return String.join(", ", paths.stream().map(Path::toString).toList());
  }

  static LostPlace unreadable(Path path, IOException why) {
    return new LostPlace(
        "%s has not been sent, and cannot be read (%s). Make it readable or decompress it. To skip it, start once with --resume-at and the next file."
            .formatted(path, why));
  }

  static LostPlace tooMany(int limit) {
    return new LostPlace(
        "over %d rotations have not been sent. Send the older ones without --follow, and then start once with --resume-at and the next file."
            .formatted(limit));
  }
}
