package io.ringstream.consensus;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ringstream.disk.CheckedFile;
import io.ringstream.disk.DamagedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.LogSegmentStartEnd;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.SizeInBytes;

/** Verifies the files of a log. */
public final class LogFiles {
  public static final String SNAPSHOTS = "sm";
  public static final String ENTRIES = "current";
  public static final String VOTE = ENTRIES + "/raft-meta";
  public static final String MEMBERS = ENTRIES + "/raft-meta.conf";

  private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.\\d+_(\\d{1,18})");
  private static final Pattern CLOSED = Pattern.compile("log_(\\d{1,18})-(\\d{1,18})");
  private static final Pattern OPEN = Pattern.compile("log_inprogress_(\\d{1,18})");

  private static final Pattern VOTE_FORM =
      Pattern.compile("(#.*\n){0,2}term=\\d{1,18}\nvotedFor=\\d{0,10}\n");

  private record Stretch(long first, long last) {}

  private interface Check {
    void on(Path file) throws DamagedFile;
  }

  private LogFiles() {}

  /** The folders that hold {@link #SNAPSHOTS} and {@link #ENTRIES}: one, once it has been open. */
  public static List<Path> foldersIn(Path log) throws IOException {
    return list(log).stream().filter(Files::isDirectory).toList();
  }

  public static boolean isSnapshot(Path file) {
    return match(SNAPSHOT, file).matches();
  }

  /** What {@link Machine#snapshot} returned. */
  public static byte[] readSnapshot(Path file) throws DamagedFile {
    return CheckedFile.read(file, Snapshots.MAGIC);
  }

  public static boolean holdsEntries(Path file) {
    return match(CLOSED, file).matches() || match(OPEN, file).matches();
  }

  /** Verifies each entry's checksum, and that a closed file has all that its name promises. */
  public static void checkEntries(Path file) throws DamagedFile {
    checkEntries(file, _ -> false);
  }

  /** Returns the index after the file's last entry. */
  private static long checkEntries(Path file, LongPredicate wasBeingWritten) throws DamagedFile {
    Stretch promised = stretchOf(file);
    boolean isClosed = match(CLOSED, file).matches();
    var next = new AtomicLong(promised.first());
    try {
      LogSegment.readSegmentFile(
          file.toFile(),
          asRatisStretch(promised.first(), isClosed ? promised.last() : Long.MAX_VALUE),
          SizeInBytes.valueOf(2L * ReplicatedLog.MAX_ENTRY_BYTES),
          CorruptionPolicy.EXCEPTION,
          null,
          _ -> next.incrementAndGet());
    } catch (IOException | RuntimeException unreadable) {
      if (!wasBeingWritten.test(next.get())) {
        throw new DamagedFile(file, "one of its entries cannot be read");
      }
    }
    if (isClosed && next.get() != promised.last() + 1) {
      throw new DamagedFile(file, "it is cut short");
    }
    return next.get();
  }

  /** Ratis gives this file no checksum, so only its form can be verified. */
  public static void checkVote(Path file) throws IOException {
    if (!VOTE_FORM.matcher(Files.readString(file, ISO_8859_1)).matches()) {
      throw new DamagedFile(file, "it holds no term and vote");
    }
  }

  /** Nor has this one a checksum. It is the log's last entry that changed the members. */
  public static void checkMembers(Path file) throws IOException {
    List<String> ids = memberIds(Files.readAllBytes(file));
    if (ids.isEmpty() || !ids.stream().allMatch(id -> id.matches("\\d{1,10}"))) {
      throw new DamagedFile(file, "it holds no list of members");
    }
  }

  /** Of a log that is in use. */
  static void checkSnapshots(Path log) throws IOException {
    checkEach(log, SNAPSHOTS, LogFiles::isSnapshot, LogFiles::readSnapshot);
  }

  /** Of a log that is in use. An entry that is written while it is read looks like damage. */
  static void checkAllEntries(Path log, LongPredicate wasBeingWritten) throws IOException {
    checkEach(log, ENTRIES, LogFiles::holdsEntries, file -> checkEntries(file, wasBeingWritten));
  }

  /**
   * Verifies that the entries follow on from the newest snapshot, without a hole, and have a vote.
   */
  public static void checkComplete(Path folder) throws IOException {
    long next = afterSnapshot(folder);
    List<Stretch> stretches = stretches(folder.resolve(ENTRIES));
    if (!stretches.isEmpty() && !Files.exists(folder.resolve(VOTE))) {
      throw new DamagedFile(folder, "its term and vote are missing");
    }
    for (Stretch stretch : stretches) {
      if (stretch.first() > next) {
        throw new DamagedFile(
            folder, "its entries " + next + " to " + (stretch.first() - 1) + " are missing");
      }
      next = Math.max(next, stretch.last() + 1);
    }
  }

  /**
   * Of a log that is about to be opened. A crash while the leader's snapshot is taken in leaves an
   * open file that ends before the snapshot. Ratis would keep it, and could never append again.
   */
  static void dropOvertakenFile(Path log) throws IOException {
    for (Path folder : foldersIn(log)) {
      for (Path file : list(folder.resolve(ENTRIES))) {
        if (match(OPEN, file).matches() && endsBefore(afterSnapshot(folder), file)) {
          // If the snapshot is damaged, the log is set aside, and should then be all there.
          checkSnapshots(log);
          Files.delete(file);
        }
      }
    }
  }

  /** A file that cannot be read to its end may hold later entries, so it stays. */
  private static boolean endsBefore(long index, Path file) {
    try {
      return stretchOf(file).first() < index && checkEntries(file, _ -> false) < index;
    } catch (DamagedFile unreadable) {
      return false;
    }
  }

  private static long afterSnapshot(Path folder) throws IOException {
    long next = 0;
    for (Path file : list(folder.resolve(SNAPSHOTS))) {
      Matcher snapshot = match(SNAPSHOT, file);
      next = snapshot.matches() ? Math.max(next, number(snapshot, 1) + 1) : next;
    }
    return next;
  }

  private static void checkEach(Path log, String part, Predicate<Path> wanted, Check check)
      throws IOException {
    for (Path folder : foldersIn(log)) {
      for (Path file : list(folder.resolve(part)).stream().filter(wanted).toList()) {
        try {
          check.on(file);
        } catch (DamagedFile | UncheckedIOException failure) {
          // Otherwise it has been renamed or trimmed since it was listed.
          if (Files.exists(file)) {
            throw failure;
          }
        }
      }
    }
  }

  /** From a made-up name: given a real open file that is still empty, Ratis would delete it. */
  private static LogSegmentStartEnd asRatisStretch(long first, long last) {
    return LogSegmentPath.matchLogSegment(Path.of("log_" + first + "-" + last)).getStartEnd();
  }

  private static List<String> memberIds(byte[] entry) {
    try {
      return LogEntryProto.parseFrom(entry).getConfigurationEntry().getPeersList().stream()
          .map(peer -> peer.getId().toStringUtf8())
          .toList();
    } catch (InvalidProtocolBufferException unreadable) {
      return List.of();
    }
  }

  private static List<Stretch> stretches(Path folder) throws IOException {
    return list(folder).stream()
        .filter(LogFiles::holdsEntries)
        .map(LogFiles::stretchOf)
        .sorted(Comparator.comparingLong(Stretch::first))
        .toList();
  }

  /** An open file's name gives only its first entry. */
  private static Stretch stretchOf(Path file) {
    Matcher closed = match(CLOSED, file);
    if (closed.matches()) {
      return new Stretch(number(closed, 1), number(closed, 2));
    }
    Matcher open = match(OPEN, file);
    checkArgument(open.matches());
    return new Stretch(number(open, 1), number(open, 1));
  }

  private static Matcher match(Pattern form, Path file) {
    return form.matcher(file.getFileName().toString());
  }

  private static long number(Matcher name, int group) {
    return Long.parseLong(name.group(group));
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.toList();
    }
  }
}
