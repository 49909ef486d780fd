package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.RaftLogVerifier.ENTRIES;
import static io.ringstream.platform.raft.RaftLogVerifier.MEMBERS;
import static io.ringstream.platform.raft.RaftLogVerifier.SNAPSHOTS;
import static io.ringstream.platform.raft.RaftLogVerifier.VOTE;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the folder of a log that is not open into a state that Ratis can open. It first reads
 * everything and decides, so a node and {@code check} judge alike, and a log that is damaged stays
 * as it was.
 *
 * <p>The log reaches from its snapshot to the first entry that is unreadable or missing. If the
 * {@link SyncMark} lies beyond that, the log is damaged. Otherwise the rest was never acknowledged,
 * and is cut off. Without a mark, only the last file may end early, and only in a way that an
 * interrupted write explains.
 */
public final class LogRecovery {
  /** What to do about {@link #mayHaveLostItsLastEntry}, if no other node or log can tell. */
  public static final String LAST_ENTRY_REMEDY =
      "If the node crashed or lost power, that write was never acknowledged. Otherwise the disk may have lost the last change, so check the holds, watches, tokens and jobs afterwards. To go on without that entry, start the node once with trust-disk.";

  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
  private static final String REWRITTEN = "rewritten";

  /** Where Ratis leaves each snapshot whose transfer broke off. */
  private static final String HALF_RECEIVED = "tmp";

  private static final int MAX_ENTRIES_PER_SYNC = RaftServerConfigKeys.Log.FORCE_SYNC_NUM_DEFAULT;

  private final Path folder;
  private final Path snapshots;
  private final OptionalLong mark;
  private final TermIndex snapshot;
  private final List<LogFile> kept = new ArrayList<>();
  private final List<Path> needless = new ArrayList<>();
  private final List<LogFile> beyondTheEnd = new ArrayList<>();
  private final List<CorruptFileException> repairable = new ArrayList<>();
  private VoteFile.@Nullable Stored vote;
  private boolean membersAreDamaged;
  private boolean mayEndAtALostSector;

  private LogRecovery(Path folder) throws IOException {
    this.folder = folder;
    this.snapshots = RaftLogVerifier.snapshotsIn(folder);
    this.mark = SyncMark.read(folder);
    Path newest = RaftLogVerifier.newestSnapshot(snapshots).orElse(null);
    if (newest != null) {
      RaftLogVerifier.checkSnapshot(newest);
    }
    this.snapshot = newest == null ? TermIndex.valueOf(0, -1) : RaftLogVerifier.takenAt(newest);
  }

  /**
   * Reads one of {@link RaftLogVerifier#foldersIn}, and changes nothing.
   *
   * @param alone whether the group has no other member
   * @throws CorruptFileException only if the log has lost something that was synced, and that the
   *     rest of its folder cannot replace
   */
  public static LogRecovery plan(Path folder, boolean alone) throws IOException {
    var recovery = new LogRecovery(folder);
    if (SyncMark.isDamaged(folder)) {
      recovery.repairable.add(
          new CorruptFileException(folder.resolve(SyncMark.FILE), "its checksum is wrong"));
    }
    recovery.readEntries();
    recovery.requireAllThatWasSynced(alone);
    recovery.readVote();
    recovery.readMembers(alone);
    return recovery;
  }

  /** The damage that costs no entry, and that the node repairs when it opens the log. */
  public List<CorruptFileException> repairable() {
    return List.copyOf(repairable);
  }

  /**
   * Whether a log without a mark ends with an incomplete entry, or just where a sector of zeros
   * begins. A sector that was lost after the entry had been acknowledged leaves those bytes, but so
   * does a write that was interrupted, or one that happened to fill its sector.
   */
  public boolean mayHaveLostItsLastEntry() {
    return mayEndAtALostSector
        || (mark.isEmpty() && !kept.isEmpty() && kept.getLast().tail() != LogFile.Tail.CLEAN);
  }

  /** The index of the last entry in the log or its snapshot, or -1 if there is none. */
  public long lastIndex() {
    return Math.max(snapshot.getIndex(), kept.isEmpty() ? -1 : kept.getLast().next() - 1);
  }

  /** The term of that entry, or 0. */
  long lastTerm() {
    return kept.stream().mapToLong(LogFile::term).reduce(snapshot.getTerm(), Math::max);
  }

  /** Whether the newest list of members in that folder has only one, and no change is under way. */
  static boolean hasOneMember(Path folder) throws IOException {
    Path file = folder.resolve(MEMBERS);
    try {
      // The log is read only if the file says so, since it may have a later list.
      if (!Files.exists(file) || !hasOneMember(MembersFile.read(file))) {
        return false;
      }
      List<LogEntryProto> lists = plan(folder, true).memberLists();
      return lists.isEmpty() || hasOneMember(lists.getLast());
    } catch (CorruptFileException _) {
      return false;
    }
  }

  private static boolean hasOneMember(LogEntryProto list) {
    return list.getConfigurationEntry().getPeersCount() == 1
        && list.getConfigurationEntry().getOldPeersCount() == 0;
  }

  /** Afterwards all that the log holds is durable. A crash at any step leaves less to do. */
  void carryOut(RecoveryEpoch epoch) throws IOException {
    repairable.forEach(damage -> LOG.warn("{}; it is repaired", damage.getMessage()));
    if (!snapshots.endsWith(SNAPSHOTS)) {
      DurableFiles.deleteTree(folder.resolve(SNAPSHOTS));
      Files.move(snapshots, folder.resolve(SNAPSHOTS), ATOMIC_MOVE);
    }
    // A copy of a disk may leave out folders that are empty.
    DurableFiles.createDirectories(folder.resolve(SNAPSHOTS));
    // The snapshot's name must be durable before the entries that it replaces are deleted.
    DurableFiles.syncTree(folder);
    RaftLogVerifier.displacedSnapshots(folder).forEach(DurableFiles::deleteTree);
    DurableFiles.deleteTree(folder.resolve(HALF_RECEIVED));
    repairVote(epoch);
    repairMembers();
    DurableFiles.deleteTree(
        folder.resolve(ENTRIES).resolve(REWRITTEN + DurableFiles.TEMPORARY_SUFFIX));
    beyondTheEnd.reversed().forEach(file -> DurableFiles.deleteTree(file.path()));
    needless.forEach(DurableFiles::deleteTree);
    for (LogFile file : kept) {
      repair(file, file.equals(kept.getLast()));
    }
    SyncMark.write(folder, lastIndex());
  }

  private void readEntries() throws IOException {
    boolean isOfEarlierRelease = Files.notExists(folder.resolve(SyncMark.FILE));
    for (Path path : RaftLogVerifier.filesOfEntries(folder)) {
      LogFile file = LogFile.read(path);
      // A log that has never had an entry is a new one, whose mark has yet to be made.
      mayEndAtALostSector = isOfEarlierRelease && file.next() > 0 && file.mayEndAtALostSector();
      if (file.isEmpty() && file.isOpen() && file.tail() == LogFile.Tail.CLEAN) {
        needless.add(path);
      } else if (!kept.isEmpty() && isLeftByAnEarlierCopy(file, kept.getLast())) {
        needless.add(path);
      } else if (!kept.isEmpty() && beyondTheEnd.isEmpty() && follows(kept.getLast(), file)) {
        kept.add(file);
      } else if (file.first() <= snapshot.getIndex() + 1) {
        // The snapshot replaces all before this file.
        kept.stream().filter(LogFile::isShort).map(LogFile::damage).forEach(repairable::add);
        kept.forEach(earlier -> needless.add(earlier.path()));
        kept.clear();
        kept.add(file);
      } else if (kept.isEmpty()) {
        throw missing(file.first() - 1);
      } else {
        beyondTheEnd.add(file);
      }
    }
  }

  /**
   * A folder that was copied twice to one place has a file both as it was while open, and closed.
   * So has one that an older copy has overwritten, but its other files have gone back, as its mark
   * shows.
   */
  private boolean isLeftByAnEarlierCopy(LogFile file, LogFile closed) {
    return file.isOpen()
        && file.isBeginningOf(closed)
        && mark.orElse(-1) >= Math.max(file.next(), closed.next() - 1);
  }

  private static boolean follows(LogFile earlier, LogFile file) {
    return earlier.tail() == LogFile.Tail.CLEAN
        && earlier.next() == file.first()
        && (file.isEmpty() || file.term() >= earlier.term());
  }

  private void requireAllThatWasSynced(boolean alone) throws IOException {
    LogFile last = kept.isEmpty() ? null : kept.getLast();
    boolean endsBadly = last != null && (last.tail() != LogFile.Tail.CLEAN || last.isShort());
    boolean isDamaged =
        mark.isPresent()
            ? lastIndex() < mark.getAsLong()
            : !beyondTheEnd.isEmpty() || (last != null && !isExplainedByACrash(last, alone));
    if (last != null && endsBadly) {
      if (isDamaged) {
        throw last.damage();
      } else if (last.next() <= mark.orElse(-1)) {
        repairable.add(last.damage());
      }
    } else if (isDamaged) {
      throw missing(
          beyondTheEnd.isEmpty() ? mark.getAsLong() : beyondTheEnd.getFirst().first() - 1);
    }
  }

  /**
   * Ratis truncates a closed file at an entry's end, and only then renames it. Sound entries can
   * follow a torn one only if they were to share its sync. A sole member waits for each entry
   * before it appends the next, but a follower may be sent many at once.
   */
  private static boolean isExplainedByACrash(LogFile last, boolean alone) throws IOException {
    return last.tail() == LogFile.Tail.CLEAN
        || (last.tail() == LogFile.Tail.INCOMPLETE
            && last.isOpen()
            && last.countEntriesBeyondTheTail() < (alone ? 1 : MAX_ENTRIES_PER_SYNC));
  }

  private CorruptFileException missing(long through) {
    return new CorruptFileException(
        folder, "its entries " + (lastIndex() + 1) + " to " + through + " are missing");
  }

  private void readVote() throws IOException {
    try {
      if (!Files.notExists(folder.resolve(VOTE))) {
        vote = VoteFile.read(folder.resolve(VOTE));
      } else if (lastIndex() >= 0) {
        throw new CorruptFileException(folder, "its term and vote are missing");
      }
    } catch (CorruptFileException damage) {
      repairable.add(damage);
    }
  }

  private void readMembers(boolean alone) throws IOException {
    Path file = folder.resolve(MEMBERS);
    try {
      if (!Files.notExists(file)) {
        LogEntryProto stored = MembersFile.read(file);
        if (memberLists().stream().anyMatch(logged -> contradicts(logged, stored))) {
          throw new CorruptFileException(file, "the log has other members at that entry");
        }
      } else if (snapshot.getIndex() >= 0) {
        throw new CorruptFileException(folder, "its members are missing");
      }
    } catch (CorruptFileException damage) {
      if (!alone && snapshot.getIndex() >= 0 && memberLists().isEmpty()) {
        throw damage;
      }
      membersAreDamaged = true;
      repairable.add(damage);
    }
  }

  private static boolean contradicts(LogEntryProto logged, LogEntryProto stored) {
    return logged.getIndex() == stored.getIndex() && !RaftLogVerifier.agree(logged, stored);
  }

  private List<LogEntryProto> memberLists() {
    return kept.stream().flatMap(file -> file.memberLists().stream()).toList();
  }

  /**
   * A member that has lost its vote is no worse than one with an older disk, so it keeps its
   * entries. A term from a later epoch that has no checksum is damage, and the others would adopt
   * it.
   */
  private void repairVote(RecoveryEpoch epoch) throws IOException {
    long least = Math.max(epoch.firstTerm(), lastTerm());
    boolean isWrong =
        vote == null
            ? lastIndex() >= 0 || !RaftLogVerifier.list(folder.resolve(ENTRIES)).isEmpty()
            : vote.term() < least
                || (!vote.checked()
                    && RecoveryEpoch.numberOf(vote.term()) > RecoveryEpoch.numberOf(least));
    if (isWrong) {
      VoteFile.reset(folder.resolve(VOTE), least);
    }
  }

  /** Ratis writes the file again for each list that follows the snapshot. */
  private void repairMembers() {
    if (membersAreDamaged) {
      Path file = folder.resolve(MEMBERS);
      memberLists().reversed().stream()
          .filter(list -> list.getIndex() <= snapshot.getIndex())
          .findFirst()
          .ifPresentOrElse(
              list -> MembersFile.write(file, list), () -> DurableFiles.deleteTree(file));
    }
  }

  /**
   * Ratis takes all that it can read for synced. A sync alone would not make that true, because
   * Linux never writes a page again after a failed sync. So the last file is copied.
   */
  private void repair(LogFile file, boolean isLast) throws IOException {
    if (file.tail() != LogFile.Tail.CLEAN
        && mark.isEmpty()
        && file.countEntriesBeyondTheTail() > 0) {
      // It may be damage all the same, and the member is then an older disk.
      Path copy = folder.resolve(ENTRIES).resolve(REWRITTEN + DurableFiles.TEMPORARY_SUFFIX);
      DurableFiles.sync(Files.copy(file.path(), copy));
      RaftReplicaHandle.setAside(copy, folder.resolve("../..").normalize());
      LOG.warn(
          "{} is cut off at entry {}, which is incomplete; a copy is set aside",
          file.path(),
          file.next());
    } else if (file.tail() != LogFile.Tail.CLEAN) {
      LOG.info("{} is cut off at entry {}, whose write was not finished", file.path(), file.next());
    }
    if (file.isEmpty()) {
      DurableFiles.deleteTree(file.path());
      return;
    }
    boolean isProven = file.next() - 1 <= mark.orElse(-1);
    if (file.tail() != LogFile.Tail.CLEAN || (isLast && !isProven)) {
      DurableFiles.write(file.path(), file.soundPart(), REWRITTEN);
    } else if (!isProven) {
      DurableFiles.sync(file.path());
    }
    if (file.isShort() || (file.isOpen() && !isLast)) {
      Files.move(file.path(), file.closedPath(), ATOMIC_MOVE);
      DurableFiles.syncDirectory(folder.resolve(ENTRIES));
    }
  }
}
