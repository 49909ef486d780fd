package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNullElseGet;

import io.ringstream.platform.disk.DiskCalls;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.os.PageCache;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes sure of what Ratis leaves unsynced or unchecked in an open log, before anything is
 * acknowledged. A failed write or sync stops the node. Any thread may call.
 */
final class LogDurability {
  private static final Logger LOG = LoggerFactory.getLogger(LogDurability.class);
  private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_FLUSH_POLLS = 5_000;

  private final RaftServer.Division member;
  private final Path folder;
  private final FolderSync folderSync;
  private final SyncMark mark;
  private final VoteFile vote;

  /** A shard has none, since its floor allows for any number of older disks. */
  private final @Nullable ProgressName progress;

  private @Nullable Object membersFileKey;
  private @Nullable LogEntryProto members;
  private boolean closed;

  LogDurability(RaftServer.Division member, RaftStorage storage, boolean isController)
      throws IOException {
    this.member = member;
    this.folder = storage.getStorageDir().getRoot().toPath();
    this.folderSync = new FolderSync(folder.resolve(RaftLogVerifier.ENTRIES), System::nanoTime);
    this.vote = VoteFile.installIn(storage, member.getId());
    this.mark = new SyncMark(folder);
    this.progress =
        isController ? new ProgressName(folder, SyncMark.read(folder).orElse(-1)) : null;
    noteMembersFile();
    members = membersFileKey == null ? null : MembersFile.read(membersFile());
  }

  /**
   * Ratis syncs its files but never their folder, so a new log file or a vote could be lost in a
   * power failure. This syncs if the folder may have changed.
   */
  synchronized void syncFolder() {
    if (closed) {
      throw RpcException.unknown("the log is closed");
    }
    try {
      folderSync.syncIfChanged();
    } catch (IOException | UncheckedIOException failure) {
      throw FatalExit.because("the log's folder could not be synced", failure);
    }
  }

  /** Comes before an entry is applied. Ratis commits only what this member has synced. */
  void secureCommitted() {
    long committed = member.getRaftLog().getLastCommittedIndex();
    syncFolder();
    mark.raise(committed, member.getRaftConf().getAllPeers().size() == 1);
    rename(name -> name.raise(committed));
  }

  /**
   * Comes before a follower says that it has the entries through that index. Ratis says so at once
   * of entries that it already holds, though a deposed leader may have yet to write its own.
   */
  void secureAppended(long through) throws IOException {
    RaftLog log = member.getRaftLog();
    for (int polls = 0; log.getFlushIndex() < through; polls++) {
      if (polls == MAX_FLUSH_POLLS || !member.getInfo().isAlive()) {
        throw new IOException("still writing its own entries");
      }
      LockSupport.parkNanos(FLUSH_POLL_NANOS);
    }
    syncFolder();
    mark.raise(through, false);
    rename(name -> name.raise(through));
  }

  /**
   * Comes before a follower says that it has the leader's snapshot. Ratis puts that in place by
   * renaming, and the entries that are acknowledged next are of no use without it.
   */
  synchronized void secureSnapshot() {
    syncFolder();
    try {
      DurableFiles.syncDirectory(folder);
      DurableFiles.deleteTree(folder.resolve(RaftLogVerifier.SPARE_SNAPSHOT));
    } catch (UncheckedIOException failure) {
      throw FatalExit.because("the leader's snapshot could not be synced", failure);
    }
  }

  /** Comes before Ratis removes the entries from that index on. */
  void beforeTruncating(long index) {
    mark.lower(index - 1);
    rename(name -> name.lower(index - 1));
  }

  private synchronized void rename(CheckedConsumer<ProgressName, IOException> change) {
    try (var _ = DiskCalls.begin()) {
      if (progress != null && !closed) {
        change.accept(progress);
      }
    } catch (IOException | UncheckedIOException failure) {
      throw FatalExit.because("the log's progress could not be noted", failure);
    }
  }

  /**
   * Ratis only logs its failure to write the members. Once their entry is trimmed, a restart would
   * bring back an older list. This also gives the file its checksum.
   */
  synchronized void requireMembersWritten(long index) {
    try {
      Object before = membersFileKey;
      noteMembersFile();
      // Each write puts a new file in the old one's place, even a part of one if the disk is full.
      LogEntryProto written = MembersFile.read(membersFile());
      if (Objects.equals(before, membersFileKey) || written.getIndex() != index) {
        throw new IOException(membersFile() + " was not replaced");
      }
      writeMembers(written);
    } catch (IOException | UncheckedIOException failure) {
      if (closed || Thread.currentThread().isInterrupted()) {
        throw RpcException.unknown("the log is closed");
      }
      throw FatalExit.because("the list of members could not be written", failure);
    }
  }

  /** Writes the vote and the members again, if their files are damaged. */
  void scrub() throws IOException {
    vote.scrub();
    try {
      PageCache.evict(membersFile());
      MembersFile.read(membersFile());
    } catch (IOException damage) {
      repairMembers(damage);
    }
  }

  private synchronized void repairMembers(IOException damage) throws IOException {
    if (members != null && !closed) {
      LOG.warn("{}; it is written again", damage.getMessage());
      writeMembers(members);
    }
  }

  synchronized void writeMembers(LogEntryProto entry) throws IOException {
    MembersFile.write(membersFile(), entry);
    members = entry;
    noteMembersFile();
  }

  private Path membersFile() {
    return folder.resolve(RaftLogVerifier.MEMBERS);
  }

  private void noteMembersFile() throws IOException {
    Path file = membersFile();
    membersFileKey =
        Files.notExists(file)
            ? null
            : requireNonNullElseGet(
                Files.readAttributes(file, BasicFileAttributes.class).fileKey(), Object::new);
  }

  /** The folder may be deleted next, while a call from a peer has yet to reply. */
  synchronized void close() {
    closed = true;
    vote.close();
    mark.close();
  }
}
