package io.ringstream.gateway.audit;

import static java.nio.file.StandardOpenOption.APPEND;

import com.fasterxml.jackson.core.JsonParser;
import io.ringstream.api.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The newest part of a log, as files that are never renamed, so that a collector can follow them.
 * Each file has the lines of one user, and whoever takes the most room gives it up first. The
 * node's group may read the files.
 */
class NumberedFiles {
  private static final Pattern NAME = Pattern.compile("questions-([0-9]{9})\\.jsonl");
  private static final int FILES_IN_LIMIT = 64;

  private final Path folder;
  private final long limitBytes;
  private final Map<String, Share> shares = new HashMap<>();

  /** Files up to this one get no more lines, since a crash may have left half a line in them. */
  private final long lastOfEarlierRun;

  private long number;
  private long totalBytes;
  private int appends;

  /** One user's files: their sizes by their numbers. */
  private record Share(NavigableMap<Long, Long> sizes) {
    long bytes() {
      return sizes.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  NumberedFiles(Path folder, long limitBytes) throws IOException {
    this.folder = folder;
    this.limitBytes = limitBytes;
    if (!Files.isDirectory(folder)) {
      Files.setPosixFilePermissions(
          Files.createDirectories(folder), PosixFilePermissions.fromString("rwxr-x---"));
    }
    if (!Files.isWritable(folder)) {
      throw new IOException("it is read-only");
    }
    for (long older : numbers()) {
      count(
          shareOf(usersIn(file(older), 1).stream().findAny().orElse("")),
          older,
          Files.size(file(older)));
      number = older;
    }
    lastOfEarlierRun = number;
  }

  /** Writes and syncs all of the lines, or none. Calls for different users may overlap. */
  void append(String user, byte[] lines) throws IOException {
    long which = begin(user);
    long written = 0;
    try (FileChannel channel = open(file(which))) {
      long before = channel.size();
      try {
        for (var left = ByteBuffer.wrap(lines); left.hasRemaining(); ) {
          channel.write(left);
        }
        channel.force(false);
      } catch (IOException failure) {
        channel.truncate(before);
        throw failure;
      }
      written = lines.length;
    } finally {
      end(user, which, written);
    }
  }

  /** Returns the number of the file for that user's next lines. */
  private synchronized long begin(String user) throws IOException {
    if (appends == 0) {
      trim();
    }
    appends++;
    Share share = shareOf(user);
    Map.Entry<Long, Long> last = share.sizes().lastEntry();
    boolean goesOn =
        last != null
            && last.getKey() > lastOfEarlierRun
            && last.getValue() < limitBytes / FILES_IN_LIMIT;
    return goesOn ? share.sizes().lastKey() : ++number;
  }

  private synchronized void end(String user, long which, long bytes) {
    appends--;
    count(shareOf(user), which, bytes);
  }

  /** Deletes files until the log is within its limit. None of them may be open. */
  private void trim() throws IOException {
    while (totalBytes > limitBytes) {
      Share largest = Collections.max(shares.values(), Comparator.comparingLong(Share::bytes));
      Map.Entry<Long, Long> oldest = largest.sizes().firstEntry();
      long which = oldest.getKey();
      if (which <= lastOfEarlierRun
          && !largest.equals(shareOf(""))
          && usersIn(file(which), 2).size() > 1) {
        // Version 0.3.0 wrote all users into one file. Such files have a share of their own.
        count(shareOf(""), which, oldest.getValue());
      } else {
        Files.deleteIfExists(file(which));
      }
      largest.sizes().remove(which);
      totalBytes -= oldest.getValue();
    }
  }

  private Share shareOf(String user) {
    return shares.computeIfAbsent(user, _ -> new Share(new TreeMap<>()));
  }

  private void count(Share share, long which, long bytes) {
    share.sizes().merge(which, bytes, Long::sum);
    totalBytes += bytes;
  }

  private static Set<String> usersIn(Path file, int atMost) {
    var users = new HashSet<String>();
    try (JsonParser lines = Json.MAPPER.createParser(file.toFile())) {
      while (users.size() < atMost && lines.nextValue() != null) {
        if ("by".equals(lines.currentName()) && lines.currentToken().isScalarValue()) {
          users.add(lines.getText());
        }
      }
    } catch (IOException _) {
      // What cannot be read belongs to nobody.
    }
    return users;
  }

  private FileChannel open(Path file) throws IOException {
    if (Files.notExists(file)) {
      Files.setPosixFilePermissions(
          Files.createFile(file), PosixFilePermissions.fromString("rw-r-----"));
      try (FileChannel parent = FileChannel.open(folder)) {
        parent.force(true);
      }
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
