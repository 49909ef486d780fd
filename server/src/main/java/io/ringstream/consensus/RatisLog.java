package io.ringstream.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.consensus.RaftMessages.AppendErasure;
import io.ringstream.consensus.RaftMessages.AppendNonce;
import io.ringstream.consensus.RaftMessages.AskStanding;
import io.ringstream.consensus.RaftMessages.ConfirmTerm;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of one group, with a Ratis server of its own, so that it can fail and close alone. */
final class RatisLog<R> implements ReplicatedLog<R> {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long RETRY_MILLIS = 100;
  private static final long CALL_MILLIS = 2_000;
  private static final long ERASE_MILLIS = 2 * RatisMachine.ERASE_DELAY_MILLIS;
  private static final int MAX_CLOSE_WAITS = 300;

  private final int group;
  private final Endpoint endpoint;
  private final Path folder;
  private final List<Integer> hint;
  private final Epoch epoch;
  private final Probation probation;
  private final SnapshotCheck snapshotCheck;
  private final RatisMachine<R> machine;
  private final RaftGroupId groupId;
  private final RaftServer server;
  private final Steering steering;
  private final Proposer proposer;
  private final Responder responder;
  private volatile RaftServer.@Nullable Division division;

  RatisLog(
      int group,
      Path folder,
      List<Integer> hint,
      Epoch epoch,
      long snapshotBytes,
      Machine<R> machine,
      Endpoint endpoint,
      Executor blocking)
      throws IOException {
    this.group = group;
    this.endpoint = endpoint;
    this.folder = folder;
    this.hint = hint;
    this.epoch = epoch;
    this.snapshotCheck = new SnapshotCheck(epoch);
    this.probation = new Probation(endpoint.self(), new SecureRandom().nextLong());
    this.machine = new RatisMachine<>(machine, probation, snapshotBytes);
    this.groupId = RaftGroupId.valueOf(new UUID(1, Integer.toUnsignedLong(group)));
    // Ratis shuts a member down that stands for election and is not among the members it was given.
    List<RaftPeer> members = hint.contains(endpoint.self()) ? Steering.peers(hint) : List.of();
    this.server =
        RaftServer.newBuilder()
            .setServerId(RatisTransport.peerId(endpoint.self()))
            .setGroup(RaftGroup.valueOf(groupId, members))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.forFolder(folder))
            .setParameters(
                new RatisTransport(
                        group, endpoint.peers(), probation, this::standing, () -> isSound(false))
                    .asParameters())
            .setStateMachine(this.machine)
            .build();
    this.steering = new Steering(server, groupId, blocking);
    this.proposer = new Proposer(server, groupId, blocking);
    this.responder =
        new Responder(
            group, server, this.machine, probation, epoch, snapshotCheck, this::division, endpoint);
  }

  void start(boolean trustDisk) throws IOException {
    division = server.getDivision(groupId);
    server.start();
    // Ratis would wait for the missing entries for ever.
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    if (division().getRaftLog().getStartIndex()
        > (snapshot == null ? 0 : snapshot.getIndex() + 1)) {
      throw new IOException("the log does not reach back to its snapshot");
    }
    if (trustDisk && division().getRaftLog().getNextIndex() > 0) {
      probation.waive();
    } else if (epoch.vouched()) {
      probation.vouch();
    }
    snapshotCheck.opened(machine.lastOfSnapshot());
    endpoint.loop().execute(this::serveProbation);
  }

  @Override
  @SuppressWarnings("unchecked") // The machine wraps each of its results in an Outcome<R>.
  public CompletableFuture<R> append(byte[] entry) {
    return submit(Entries.data(entry))
        .thenApply(message -> ((RatisMachine.Outcome<R>) message).result());
  }

  @Override
  public boolean isLeader() {
    return division().getInfo().isLeaderReady();
  }

  @Override
  public CompletableFuture<Request.Done> confirmLeadership() {
    Probation.Standing standing = standing();
    if (!isLeader() || term() != standing.term()) {
      return failedFuture(PeerFailure.notLeader(leader()));
    }
    var ask = new ConfirmTerm(group, standing.term());
    return Polls.until(
            standing.electorates().stream().flatMap(Set::stream).collect(Collectors.toSet()),
            member -> endpoint.peers().call(member, ask, CALL_MILLIS),
            Map.of(endpoint.self(), Request.Done.DONE),
            agreed ->
                standing.electorates().stream()
                    .allMatch(
                        all -> 2 * all.stream().filter(agreed::containsKey).count() > all.size()))
        .thenApply(_ -> Request.Done.DONE);
  }

  @Override
  public Optional<EntryId> lastCommitted() {
    return Optional.of(machine.lastApplied()).filter(entry -> entry.term() == term());
  }

  @Override
  public Optional<Candidacy> candidacy() {
    // Ratis runs no election timer for a new member until it has caught up, so that member would
    // name a lost leader for ever.
    if (leader() != PeerFailure.NOBODY
        && division().getInfo().getLifeCycleState() != LifeCycle.State.STARTING) {
      return Optional.empty();
    }
    try {
      EntryId logged = RatisMachine.idOf(division().getRaftLog().getLastEntryTermIndex());
      EntryId last = logged.equals(EntryId.NONE) ? machine.lastOfSnapshot() : logged;
      return Optional.of(new Candidacy(epoch.number(), last, probation.votesFreely(term() + 1)));
    } catch (IllegalStateException | IllegalArgumentException closed) {
      return Optional.empty();
    }
  }

  @Override
  public boolean isReadableIn(int wanted) {
    return epoch.number() >= wanted && snapshotCheck.isSettled(machine.lastApplied());
  }

  @Override
  public int leader() {
    RaftPeerId leader = division().getInfo().getLeaderId();
    return leader == null ? PeerFailure.NOBODY : RatisTransport.node(leader);
  }

  @Override
  public boolean isCaughtUp() {
    return probation.isOver()
        && leader() != PeerFailure.NOBODY
        && (isLeader() || !responder.lags());
  }

  @Override
  public Set<Integer> members() {
    Probation.Standing standing = standing();
    boolean settled =
        !steering.isBusy()
            && standing.electorates().size() == 1
            && standing.membersIndex() <= division().getRaftLog().getLastCommittedIndex();
    return settled ? standing.electorates().getFirst() : Set.of();
  }

  @Override
  public void steer(List<Integer> wanted, boolean firstIsReady) {
    Set<Integer> members = members();
    if (isLeader() && !members.isEmpty()) {
      steering.steer(members, wanted, firstIsReady, endpoint.loop().nowMillis());
    }
  }

  @Override
  public void handOver(List<Integer> successors) {
    if (isLeader()) {
      steering.leave(
          successors.stream().filter(members()::contains).toList(), endpoint.loop().nowMillis());
    }
  }

  @Override
  public CompletableFuture<Request.Done> erase() {
    var erased = new CompletableFuture<Request.Done>();
    long through = machine.lastDataIndex();
    // One erasure serves all members, so the followers leave it to the leader at first.
    endpoint
        .loop()
        .after(
            isLeader() ? ERASE_MILLIS / 2 : 2 * ERASE_MILLIS,
            () -> askUntilErased(through, erased));
    return erased;
  }

  @Override
  public void scrub() {
    isSound(true);
  }

  @Override
  public boolean isAlive() {
    return division().getInfo().isAlive() && !snapshotCheck.hasDiverged();
  }

  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Group {} did not close cleanly", group, failure);
    }
    // If Ratis began to close by itself, it may hold the folder's lock a little longer.
    for (int waits = 0; waits < MAX_CLOSE_WAITS && isClosing(); waits++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
    }
    machine.releaseFolder();
    if (snapshotCheck.hasDiverged()) {
      LOG.warn(
          "The copy of group {} may hold entries that were never acknowledged and that the others went on without, so it will be copied from them",
          group);
      Seat.setAside(folder);
    }
  }

  Responder responder() {
    return responder;
  }

  Probation.Standing standing() {
    RaftConfiguration conf = division().getRaftConf();
    List<Set<Integer>> electorates =
        Stream.of(
                conf.getCurrentPeers(RaftPeerRole.FOLLOWER),
                conf.getPreviousPeers(RaftPeerRole.FOLLOWER))
            .filter(peers -> !peers.isEmpty())
            .map(
                peers ->
                    peers.stream()
                        .map(peer -> RatisTransport.node(peer.getId()))
                        .collect(Collectors.toSet()))
            .toList();
    long term = term();
    return electorates.isEmpty()
        ? new Probation.Standing(term, -1, List.of(Set.copyOf(hint)))
        : new Probation.Standing(term, conf.getLogEntryIndex(), electorates);
  }

  CompletableFuture<Message> submit(ByteString entry) {
    if (!isLeader()) {
      return failedFuture(PeerFailure.notLeader(leader()));
    }
    return proposer.propose(entry);
  }

  /** The machine has all that the files hold, so an erasure mends them: it replaces every one. */
  private boolean isSound(boolean entriesToo) {
    try {
      LogFiles.checkSnapshots(folder);
      if (entriesToo) {
        RaftLog log = division().getRaftLog();
        long written = log.getFlushIndex();
        // A log that has closed meanwhile would throw if it were asked.
        LogFiles.checkAllEntries(
            folder, index -> index > written && (!isAlive() || index < log.getNextIndex()));
      }
      return true;
    } catch (IOException | UncheckedIOException damage) {
      LOG.info("Group {} writes its log anew: {}", group, damage.getMessage());
      endpoint.call(leader(), new AppendErasure(group), CALL_MILLIS);
      return false;
    }
  }

  private boolean isClosing() {
    return division != null && division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING;
  }

  private void serveProbation() {
    if (probation.isOver() || !isAlive()) {
      return;
    }
    var asked = new ArrayList<CompletableFuture<?>>();
    if (!probation.knowsTerm()) {
      for (int member : probation.review(standing())) {
        asked.add(
            endpoint
                .call(member, new AskStanding(group), CALL_MILLIS)
                .thenAccept(standing -> probation.heard(member, standing)));
      }
    } else {
      // A leader that takes us for up to date sends nothing new, so we may not know who it is.
      for (int member : leader() == PeerFailure.NOBODY ? hint : List.of(leader())) {
        asked.add(endpoint.call(member, new AppendNonce(group, probation.nonce()), CALL_MILLIS));
      }
    }
    CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> endpoint.loop().after(RETRY_MILLIS, this::serveProbation));
  }

  private void askUntilErased(long through, CompletableFuture<Request.Done> erased) {
    if (!isAlive()) {
      erased.completeExceptionally(PeerFailure.declined("the log is closed"));
    } else if (division().getRaftLog().getStartIndex() > through) {
      // Files are deleted in the order of the log's other work, so one more entry sees them gone.
      Futures.relay(endpoint.call(leader(), new AppendNonce(group, 0), CALL_MILLIS), erased);
    } else {
      endpoint
          .call(leader(), new AppendErasure(group), CALL_MILLIS)
          .whenComplete(
              (_, _) -> endpoint.loop().after(ERASE_MILLIS, () -> askUntilErased(through, erased)));
    }
  }

  private long term() {
    return division().getInfo().getCurrentTerm();
  }

  private RaftServer.Division division() {
    return requireNonNull(division);
  }
}
