package io.ringstream.platform.raft;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageDirectory;

/**
 * A snapshot that is arriving from the leader. This class takes the steps that Ratis omits before
 * it installs one.
 */
record IncomingSnapshot(RaftServer.Division member, InstallSnapshotRequestProto part) {
  private static final long TRUNCATE_LIMIT_SECONDS = 60;

  /**
   * Whether the log has all that the snapshot has. Ratis would still take its members in place of
   * newer ones, and would lose its place in a log that goes further, and never write again.
   */
  boolean isNeedless() throws IOException {
    RaftLog log = member.getRaftLog();
    long index = takenAt().getIndex();
    try {
      return log.getLastCommittedIndex() >= index
          || (log.getFlushIndex() >= index && log.contains(takenAt()));
    } catch (IllegalStateException closed) {
      throw new IOException("the log is closed", closed);
    }
  }

  /**
   * Builds the reply that the snapshot is already held. The leader then continues with the entries
   * after the snapshot.
   */
  InstallSnapshotReplyProto alreadyHeld() {
    return InstallSnapshotReplyProto.newBuilder()
        .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
        .setTerm(member.getInfo().getCurrentTerm())
        .setRequestIndex(part.getSnapshotChunk().getRequestIndex())
        .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
        .build();
  }

  boolean hasUnappliedEntries() {
    return member.getRaftLog().getNextIndex() - 1 > member.getInfo().getLastAppliedIndex();
  }

  InstallSnapshotRequestProto forRatis() {
    return part.toBuilder().setLastRaftConfigurationLogEntryProto(members()).build();
  }

  /**
   * Prepares for the installation, when the last part arrives. A crash after any step leaves a
   * member that merely lags.
   */
  void makeWay(LogDurability durability) {
    try {
      dropEntriesThatDisagree();
      // With the new snapshot and the old members, nodes that have left could elect this one.
      durability.writeMembers(members());
      keepASpare();
    } catch (IOException | RuntimeException failure) {
      if (!member.getInfo().isAlive()) {
        throw RpcException.unknown("the log is closed");
      }
      throw FatalExit.because("the leader's snapshot could not be taken in", failure);
    }
  }

  /**
   * Ratis keeps a file that reaches beyond the snapshot, even with a deposed leader's entries, and
   * would hand those on as committed. Once they end before the snapshot, it trims them all.
   */
  private void dropEntriesThatDisagree() {
    TermIndex at = takenAt();
    RaftLog log = member.getRaftLog();
    if (log.getNextIndex() > at.getIndex() && !log.contains(at)) {
      log.truncate(at.getIndex()).orTimeout(TRUNCATE_LIMIT_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  /**
   * Ratis next renames the received snapshot, and deletes the last one and the log without a sync
   * in between. A power cut may keep only the deletions, so a durable copy stands by until that
   * sync.
   */
  private void keepASpare() throws IOException {
    Path spare = folders().getRoot().toPath().resolve(RaftLogVerifier.SPARE_SNAPSHOT);
    DurableFiles.createDirectories(spare);
    try (Stream<Path> received = Files.walk(folders().getTmpDir().toPath())) {
      for (Path path : received.toList()) {
        DurableFiles.sync(path);
        if (isWholeSnapshot(path)) {
          DurableFiles.write(spare.resolve(path.getFileName()), Files.readAllBytes(path));
        }
      }
    }
  }

  /** An earlier transfer that broke off may have left a part of the same snapshot. */
  private boolean isWholeSnapshot(Path file) throws IOException {
    if (!RaftLogVerifier.isSnapshot(file) || !RaftLogVerifier.takenAt(file).equals(takenAt())) {
      return false;
    }
    try {
      RaftLogVerifier.readSnapshot(file);
      return true;
    } catch (CorruptFileException _) {
      return false;
    }
  }

  /**
   * The leader's newest list, dated no later than the snapshot. Ratis would drop a later one when
   * the next entry came, and go back to whatever list this member had before it fell behind.
   */
  private LogEntryProto members() {
    LogEntryProto newest = part.getLastRaftConfigurationLogEntryProto();
    return newest.toBuilder().setIndex(Math.min(newest.getIndex(), takenAt().getIndex())).build();
  }

  private TermIndex takenAt() {
    return TermIndex.valueOf(part.getSnapshotChunk().getTermIndex());
  }

  private RaftStorageDirectory folders() {
    return member.getRaftStorage().getStorageDir();
  }
}
