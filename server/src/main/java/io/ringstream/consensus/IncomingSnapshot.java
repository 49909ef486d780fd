package io.ringstream.consensus;

import io.ringstream.disk.Durably;
import io.ringstream.net.Halt;
import io.ringstream.net.PeerFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageDirectory;

/** A snapshot from the leader, and what Ratis leaves undone before it puts one in place. */
record IncomingSnapshot(RaftServer.Division member, InstallSnapshotRequestProto lastPart) {
  private static final long TRUNCATE_LIMIT_SECONDS = 60;

  /** A crash after any step leaves a member that merely lags. */
  void makeWay() {
    try {
      dropEntriesThatDisagree();
      recordMembers();
      syncWhatWasReceived();
    } catch (IOException | RuntimeException failure) {
      if (!member.getInfo().isAlive()) {
        throw PeerFailure.unknown("the log is closed");
      }
      throw Halt.because("the leader's snapshot could not be taken in", failure);
    }
  }

  /**
   * Ratis keeps a file that reaches beyond the snapshot, even with a deposed leader's entries, and
   * would hand those on as committed. Once they end before the snapshot, it trims them all.
   */
  private void dropEntriesThatDisagree() {
    TermIndex at = TermIndex.valueOf(lastPart.getSnapshotChunk().getTermIndex());
    RaftLog log = member.getRaftLog();
    if (log.getNextIndex() > at.getIndex() && !log.contains(at)) {
      log.truncate(at.getIndex()).orTimeout(TRUNCATE_LIMIT_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  /** With the new snapshot and the old members, it could be elected by those who have left. */
  private void recordMembers() {
    Durably.write(
        folders().getRoot().toPath().resolve(LogFiles.MEMBERS),
        lastPart.getLastRaftConfigurationLogEntryProto().toByteArray());
  }

  /** Ratis deletes the last snapshot and the log next. */
  private void syncWhatWasReceived() throws IOException {
    try (Stream<Path> received = Files.walk(folders().getTmpDir().toPath())) {
      received.forEach(Durably::sync);
    }
  }

  private RaftStorageDirectory folders() {
    return member.getRaftStorage().getStorageDir();
  }
}
