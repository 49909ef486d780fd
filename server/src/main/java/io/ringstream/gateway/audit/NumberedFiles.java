package io.ringstream.gateway.audit;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The newest part of a log, as files that are never renamed, so that a collector can follow them.
 * The node's group may read them.
 */
final class NumberedFiles {
  private static final Pattern NAME = Pattern.compile("questions-([0-9]{9})\\.jsonl");
  private static final int FILES_IN_LIMIT = 8;

  private final Path folder;
  private final long limitBytes;
  private long number;

  /** Begins a new file, since a crash may have left half a line in the last. */
  NumberedFiles(Path folder, long limitBytes) throws IOException {
    this.folder = folder;
    this.limitBytes = limitBytes;
    if (!Files.isDirectory(folder)) {
      Files.setPosixFilePermissions(
          Files.createDirectories(folder), PosixFilePermissions.fromString("rwxr-x---"));
    }
    List<Long> numbers = numbers();
    number = numbers.isEmpty() ? 0 : numbers.getLast();
    beginNext();
  }

  /** Writes all of the lines, or none. */
  void append(byte[] lines) throws IOException {
    if (file(number).toFile().length() >= limitBytes / FILES_IN_LIMIT) {
      beginNext();
    }
    try (FileChannel channel = open()) {
      long before = channel.size();
      try {
        for (var left = ByteBuffer.wrap(lines); left.hasRemaining(); ) {
          channel.write(left);
        }
      } catch (IOException failure) {
        channel.truncate(before);
        throw failure;
      }
    }
  }

  private void beginNext() throws IOException {
    long bytes = limitBytes / FILES_IN_LIMIT;
    for (long older : numbers().reversed()) {
      bytes += file(older).toFile().length();
      if (bytes > limitBytes) {
        Files.deleteIfExists(file(older));
      }
    }
    number++;
    open().close();
  }

  private FileChannel open() throws IOException {
    Path file = file(number);
    if (Files.notExists(file)) {
      Files.setPosixFilePermissions(
          Files.createFile(file), PosixFilePermissions.fromString("rw-r-----"));
    }
    return FileChannel.open(file, APPEND);
  }

  private List<Long> numbers() throws IOException {
    try (var files = Files.list(folder)) {
      return files
          .map(file -> NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Long.valueOf(name.group(1)))
          .sorted()
          .toList();
    }
  }

  private Path file(long which) {
    return folder.resolve(String.format(Locale.ROOT, "questions-%09d.jsonl", which));
  }
}
