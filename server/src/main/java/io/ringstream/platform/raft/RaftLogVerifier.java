package io.ringstream.platform.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.LogSegmentStartEnd;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.SizeInBytes;

/** Verifies the files of a log. */
public final class RaftLogVerifier {
  public static final String SNAPSHOTS = "sm";
  public static final String ENTRIES = "current";
  public static final String VOTE = ENTRIES + "/raft-meta";
  public static final String MEMBERS = ENTRIES + "/raft-meta.conf";

  private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.(\\d{1,18})_(\\d{1,18})");
  private static final Pattern CLOSED = Pattern.compile("log_(\\d{1,18})-(\\d{1,18})");
  private static final Pattern OPEN = Pattern.compile("log_inprogress_(\\d{1,18})");

  private static final Pattern VOTE_FORM =
      Pattern.compile("(#.*\n){0,2}term=(\\d{1,18})\nvotedFor=\\d{0,10}\n");

  private record Stretch(long first, long last) {}

  private interface Check {
    void on(Path file) throws CorruptFileException;
  }

  private RaftLogVerifier() {}

  /**
   * The folders that hold {@link #SNAPSHOTS} and {@link #ENTRIES}: there is one once the log has
   * been opened.
   */
  public static List<Path> foldersIn(Path log) throws IOException {
    return list(log).stream().filter(Files::isDirectory).toList();
  }

  public static boolean isSnapshot(Path file) {
    return match(SNAPSHOT, file).matches();
  }

  /** Reads what {@link ReplicatedStateMachine#snapshot} returned. */
  public static byte[] readSnapshot(Path file) throws CorruptFileException {
    return ChecksummedFile.read(file, SnapshotStore.MAGIC);
  }

  public static boolean holdsEntries(Path file) {
    return match(CLOSED, file).matches() || match(OPEN, file).matches();
  }

  /** Verifies each entry's checksum, and that a closed file has all that its name promises. */
  public static void checkEntries(Path file) throws CorruptFileException {
    checkEntries(file, _ -> false, _ -> {});
  }

  private static void checkEntries(
      Path file, LongPredicate wasBeingWritten, Consumer<TermIndex> seen)
      throws CorruptFileException {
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
          entry -> {
            seen.accept(TermIndex.valueOf(entry));
            next.incrementAndGet();
          });
    } catch (IOException | RuntimeException unreadable) {
      if (!wasBeingWritten.test(next.get())) {
        throw new CorruptFileException(file, "one of its entries cannot be read");
      }
    }
    if (isClosed && next.get() != promised.last() + 1) {
      throw new CorruptFileException(file, "it is cut short");
    }
  }

  /** Ratis gives this file no checksum, so only its form can be verified. */
  public static void checkVote(Path file) throws IOException {
    termIn(file);
  }

  /**
   * Verifies the form of the members file, which has no checksum either. It holds the last entry
   * that changed the members.
   */
  public static void checkMembers(Path file) throws IOException {
    List<String> ids = memberIds(Files.readAllBytes(file));
    if (ids.isEmpty() || !ids.stream().allMatch(id -> id.matches("\\d{1,10}"))) {
      throw new CorruptFileException(file, "it holds no list of members");
    }
  }

  /** Verifies the snapshots of a log that is in use. */
  static void checkSnapshots(Path log) throws IOException {
    checkEach(log, SNAPSHOTS, RaftLogVerifier::isSnapshot, RaftLogVerifier::readSnapshot);
  }

  /**
   * Verifies the entries of a log that is in use. An entry that is written while it is read looks
   * like damage.
   */
  static void checkAllEntries(Path log, LongPredicate wasBeingWritten) throws IOException {
    checkEach(
        log,
        ENTRIES,
        RaftLogVerifier::holdsEntries,
        file -> checkEntries(file, wasBeingWritten, _ -> {}));
  }

  /**
   * Verifies that the entries follow on from the newest snapshot, without a hole, and have a vote.
   */
  public static void checkComplete(Path folder) throws IOException {
    long next = newestSnapshot(folder).map(file -> takenAt(file).getIndex() + 1).orElse(0L);
    List<Stretch> stretches =
        filesOfEntries(folder).stream().map(RaftLogVerifier::stretchOf).toList();
    if (!stretches.isEmpty() && !Files.exists(folder.resolve(VOTE))) {
      throw new CorruptFileException(folder, "its term and vote are missing");
    }
    for (Stretch stretch : stretches) {
      if (stretch.first() > next) {
        throw new CorruptFileException(
            folder, "its entries " + next + " to " + (stretch.first() - 1) + " are missing");
      }
      next = Math.max(next, stretch.last() + 1);
    }
  }

  /**
   * Before a log is opened, deletes the files whose entries do not lead up to the snapshot's last
   * entry. If they end before it, Ratis could never append again. If they pass it in another term,
   * they are a deposed leader's, and Ratis would hand them on as committed.
   *
   * <p>A file holds one term, so none of these has a later entry that was rightly acknowledged.
   */
  static void dropOvertakenFiles(Path log) throws IOException {
    for (Path folder : foldersIn(log)) {
      Path snapshot = newestSnapshot(folder).orElse(null);
      if (snapshot == null) {
        continue;
      }
      TermIndex at = takenAt(snapshot);
      List<Path> earlier =
          filesOfEntries(folder).stream()
              .filter(file -> stretchOf(file).first() <= at.getIndex())
              .toList();
      if (!earlier.isEmpty() && lacks(earlier.getLast(), at)) {
        // If the snapshot is damaged, the log is set aside, and should then be all there.
        readSnapshot(snapshot);
        DurableFiles.sync(snapshot);
        DurableFiles.syncTree(folder);
        // Files are deleted oldest first, so that a crash leaves no gap, and leaves the file that
        // shows the fault.
        earlier.forEach(DurableFiles::deleteTree);
      }
    }
  }

  /**
   * Raises the stored term before a log is opened. An empty log learns the term from the other
   * members.
   */
  static void raiseTerm(Path log, long term) throws IOException {
    for (Path folder : foldersIn(log)) {
      Path vote = folder.resolve(VOTE);
      if (term > 0 && Files.exists(vote) && termIn(vote) < term) {
        DurableFiles.write(vote, "term=%s\nvotedFor=\n".formatted(term).getBytes(ISO_8859_1));
      }
    }
  }

  private static long termIn(Path vote) throws IOException {
    Matcher form = VOTE_FORM.matcher(Files.readString(vote, ISO_8859_1));
    if (!form.matches()) {
      throw new CorruptFileException(vote, "it holds no term and vote");
    }
    return number(form, 2);
  }

  /** A file that cannot be read to its end may hold the entry, so it stays. */
  private static boolean lacks(Path file, TermIndex entry) {
    var held = new ArrayList<TermIndex>();
    try {
      checkEntries(file, _ -> false, held::add);
      return !held.contains(entry);
    } catch (CorruptFileException unreadable) {
      return false;
    }
  }

  private static Optional<Path> newestSnapshot(Path folder) throws IOException {
    return list(folder.resolve(SNAPSHOTS)).stream()
        .filter(RaftLogVerifier::isSnapshot)
        .max(Comparator.comparingLong(file -> takenAt(file).getIndex()));
  }

  private static TermIndex takenAt(Path snapshot) {
    Matcher name = match(SNAPSHOT, snapshot);
    checkArgument(name.matches());
    return TermIndex.valueOf(number(name, 1), number(name, 2));
  }

  private static void checkEach(Path log, String part, Predicate<Path> wanted, Check check)
      throws IOException {
    for (Path folder : foldersIn(log)) {
      for (Path file : list(folder.resolve(part)).stream().filter(wanted).toList()) {
        try {
          check.on(file);
        } catch (CorruptFileException | UncheckedIOException failure) {
          // A missing file has been renamed or trimmed since it was listed.
          if (Files.exists(file)) {
            throw failure;
          }
        }
      }
    }
  }

  /**
   * Parses a made-up name, because given a real open file that is still empty, Ratis would delete
   * it.
   */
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

  private static List<Path> filesOfEntries(Path folder) throws IOException {
    return list(folder.resolve(ENTRIES)).stream()
        .filter(RaftLogVerifier::holdsEntries)
        .sorted(Comparator.comparingLong(file -> stretchOf(file).first()))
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
