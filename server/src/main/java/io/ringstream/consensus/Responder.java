package io.ringstream.consensus;

import io.ringstream.consensus.RaftMessages.AskVote;
import io.ringstream.consensus.RaftMessages.RaftCall;
import io.ringstream.consensus.RaftMessages.RaftReply;
import io.ringstream.consensus.RaftMessages.Vote;
import io.ringstream.net.Loop;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.LifeCycle;

/**
 * Answers a group's candidates and its leader, as far as {@link Probation} allows. Each call blocks
 * until what its reply promises is on disk.
 */
final class Responder {
  private static final long MAX_LAG_MILLIS = 5_000;

  private final RaftServer server;
  private final RatisMachine<?> machine;
  private final Probation probation;
  private final LongSupplier lastApplied;
  private final Loop clock;
  private final Semaphore following = new Semaphore(1);
  private boolean installed;
  // A commit index that the leader has named, and since when this member has been short of it.
  private volatile long owedIndex = -1;
  private volatile long owedSinceMillis;

  Responder(
      RaftServer server,
      RatisMachine<?> machine,
      Probation probation,
      LongSupplier lastApplied,
      Loop clock) {
    this.server = server;
    this.machine = machine;
    this.probation = probation;
    this.lastApplied = lastApplied;
    this.clock = clock;
  }

  /** Whether the leader committed something a while ago that this member has yet to apply. */
  boolean lags() {
    return isShortOf(owedIndex) && clock.nowMillis() - owedSinceMillis > MAX_LAG_MILLIS;
  }

  Vote vote(AskVote ask) throws IOException {
    var request = RequestVoteRequestProto.parseFrom(ask.proto());
    boolean free = probation.votesFreely(RatisTransport.electionTerm(request));
    byte[] reply = server.requestVote(request).toByteArray();
    machine.syncLogFolder();
    return new Vote(reply, free);
  }

  /** Ratis breaks if two calls overlap, as a retry and its late original can after a partition. */
  RaftReply handle(RaftCall call) throws IOException {
    if (!following.tryAcquire()) {
      throw new IOException("still busy with the leader's last call");
    }
    try {
      return handleAlone(call);
    } finally {
      following.release();
    }
  }

  private RaftReply handleAlone(RaftCall call) throws IOException {
    MessageLite reply =
        switch (call.verb()) {
          case APPEND -> {
            var request = AppendEntriesRequestProto.parseFrom(call.proto());
            requireMayFollow(request.getLeaderTerm());
            if (!isShortOf(owedIndex)) {
              owedSinceMillis = clock.nowMillis();
              owedIndex = request.getLeaderCommit();
            }
            yield server.appendEntries(request);
          }
          case INSTALL_SNAPSHOT -> {
            var request = InstallSnapshotRequestProto.parseFrom(call.proto());
            requireMayFollow(request.getLeaderTerm());
            yield install(request);
          }
          case STAND_FOR_ELECTION ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.proto()));
        };
    machine.syncLogFolder();
    return new RaftReply(reply.toByteArray());
  }

  /** Ratis would forget to load a snapshot that arrives while the last one is being loaded. */
  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    if (installed && machine.getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw new IOException("still loading the leader's last snapshot");
    }
    installed = false;
    RaftServer.Division member = server.getDivision(machine.getGroupId());
    if (request.getLeaderTerm() < member.getInfo().getCurrentTerm()) {
      // Ratis refuses a deposed leader's snapshot, yet would take over its list of members.
      return server.installSnapshot(
          request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
    }
    var incoming = new IncomingSnapshot(member, request);
    if (incoming.isNeedless()) {
      return incoming.alreadyHeld();
    }
    if (member.getInfo().getLastAppliedIndex() < member.getRaftLog().getLastCommittedIndex()) {
      // One of them may be a list of members, and would be written over the snapshot's.
      throw new IOException("still applying its own entries");
    }
    machine.expect(incoming);
    // Ratis swaps the folder, in which the machine may be saving a snapshot of its own.
    synchronized (machine.getStateMachineStorage()) {
      InstallSnapshotReplyProto reply = server.installSnapshot(incoming.forRatis());
      installed =
          request.getSnapshotChunk().getDone()
              && reply.getResult() == InstallSnapshotResult.SUCCESS;
      return reply;
    }
  }

  private void requireMayFollow(long leaderTerm) throws IOException {
    if (!probation.mayFollow(leaderTerm)) {
      throw new IOException("on probation, and not sure that this leader is the newest");
    }
  }

  private boolean isShortOf(long index) {
    return lastApplied.getAsLong() < index;
  }
}
