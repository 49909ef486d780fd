package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ThreadEventLoop;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real members in one process, of which the first leader is later cut off. */
@Timeout(120)
class RecoveryEpochTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);

  private final Map<List<?>, Function<Object, CompletableFuture<?>>> handlers =
      new ConcurrentHashMap<>();
  private final Map<Integer, Text> machines = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicatedLog<String>> logs = new ConcurrentHashMap<>();
  private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unheard = ConcurrentHashMap.newKeySet();
  private final AtomicInteger votesAsked = new AtomicInteger();
  private Path folder;
  private int absent;
  private List<Integer> survivors;
  private LogEntryId onAllThree;
  private LogEntryId onTheAbsentAlone;

  @BeforeEach
  void start(@TempDir Path parent) throws Exception {
    folder = parent;
    MEMBERS.forEach(node -> open(node, RecoveryEpoch.FIRST));
    await(() -> logs.values().stream().allMatch(ReplicatedLog::isCaughtUp));
    absent = leader();
    survivors = MEMBERS.stream().filter(node -> node != absent).toList();
    onAllThree = append("first ");
    awaitText(MEMBERS, "first ");
  }

  /**
   * The leader commits an entry, and takes a snapshot of it, with one follower alone. That follower
   * then has an older disk, and the leader is cut off.
   */
  private void loseACommittedEntry() throws Exception {
    int forgetful = survivors.getFirst();
    copy(logOf(forgetful), folder.resolve("older"));

    cutOff.add(survivors.getLast());
    onTheAbsentAlone = append("second ");
    logs.get(absent).erase().join();

    cutOff.add(absent);
    survivors.forEach(node -> logs.get(node).close());
    cutOff.remove(survivors.getLast());
    DurableFiles.deleteTree(logOf(forgetful));
    copy(folder.resolve("older"), logOf(forgetful));
  }

  @AfterEach
  void stop() {
    logs.values().forEach(ReplicatedLog::close);
  }

  @Test
  void theSurvivorsGoOnAndTheAbsentMemberGivesUpWhatTheyLack() throws Exception {
    loseACommittedEntry();
    survivors.forEach(
        node -> open(node, new RecoveryEpoch(1, onAllThree, true, RecoveryEpoch.Kind.WITNESSED)));
    append("third");
    cutOff.clear();
    assertThatThrownBy(logs.get(absent).confirmLeadership()::join)
        .hasCauseInstanceOf(RpcException.class);

    var epoch = new RecoveryEpoch(1, onAllThree, false, RecoveryEpoch.Kind.WITNESSED);
    cutOff.add(absent);
    logs.get(absent).close();
    open(absent, epoch);
    assertThat(machines.get(absent).text()).isEqualTo("first second ");
    assertThat(logs.get(absent).isReadableIn(1)).isFalse();

    cutOff.clear();
    await(() -> !logs.get(absent).isAlive());
    logs.get(absent).close();
    open(absent, epoch);
    awaitText(MEMBERS, "first third");
  }

  @Test
  void noSurvivorIsElectedWithoutTheFloorButTheAbsentMemberIs() throws Exception {
    loseACommittedEntry();
    survivors.forEach(
        node ->
            open(node, new RecoveryEpoch(1, onTheAbsentAlone, true, RecoveryEpoch.Kind.WITNESSED)));
    votesAsked.set(0);
    await(() -> votesAsked.get() >= 8 || isLed(survivors));
    assertThat(isLed(survivors)).isFalse();

    logs.get(absent).close();
    open(absent, new RecoveryEpoch(1, onTheAbsentAlone, false, RecoveryEpoch.Kind.WITNESSED));
    cutOff.clear();
    append("third");
    awaitText(MEMBERS, "first second third");
  }

  /**
   * The controller begins an epoch only when all that hold a replica say that they have no leader.
   */
  @Test
  void aNewMemberThatWasStillCatchingUpDoesNotWaitForItsLeaderForEver() throws Exception {
    loseACommittedEntry();
    int joiner = 3;
    var epoch = new RecoveryEpoch(1, onAllThree, true, RecoveryEpoch.Kind.WITNESSED);
    survivors.forEach(node -> open(node, epoch));
    append("third");
    unheard.add(joiner);
    open(joiner, epoch);
    ReplicatedLog<String> leader = logs.get(leader());
    await(
        () -> {
          leader.reconfigure(List.of(survivors.getFirst(), survivors.getLast(), joiner), false);
          return logs.get(joiner).leader() != RpcException.NOBODY;
        });

    cutOff.addAll(survivors);

    await(() -> survivors.stream().allMatch(node -> logs.get(node).candidacy().isPresent()));
    assertThat(logs.get(joiner).candidacy()).isPresent();
  }

  /**
   * A shard's snapshot holds no links. So the member that skipped ahead depends on the other, whose
   * snapshot lies beyond the floor and whose log alone has the third entry.
   */
  @Test
  void aMemberKeepsItsLogIfThatLeadsToTheSnapshotOfTheNewLeader() throws Exception {
    int complete = survivors.getFirst();
    int skipped = survivors.getLast();
    cutOff.add(skipped);
    append("second ");
    logs.get(complete).erase().join();
    machines.get(complete).canSnapshot = false;
    append("third ");
    logs.get(absent).erase().join();
    cutOff.remove(skipped);
    awaitText(MEMBERS, "first second third ");
    assertThat(machines.get(skipped).hasJumped()).isTrue();
    cutOff.add(complete);
    append("fourth ");
    cutOff.add(absent);
    survivors.forEach(node -> logs.get(node).close());
    cutOff.remove(complete);

    survivors.forEach(
        node -> open(node, new RecoveryEpoch(1, onAllThree, true, RecoveryEpoch.Kind.WITNESSED)));
    assertThat(machines.get(complete).text()).isEqualTo("first second ");
    await(() -> isLed(survivors) || !logs.get(complete).isAlive());

    assertThat(logs.get(complete).isAlive()).isTrue();
    awaitText(survivors, "first second third fourth ");
    assertThat(machines.get(complete).hasJumped()).isFalse();
  }

  /** A shard's snapshot holds no links, so only a member that stored an entry has its links. */
  @Test
  void aRestartedMemberSalvagesItsAcknowledgedEntriesBeforeASnapshotReplacesThem()
      throws Exception {
    int restarted = absent;
    int complete = survivors.getFirst();
    int skipped = survivors.getLast();
    machines.get(restarted).canSnapshot = false;
    cutOff.add(skipped);
    append("second ");
    logs.get(complete).erase().join();
    cutOff.add(restarted);
    logs.get(restarted).close();
    cutOff.remove(skipped);
    awaitText(survivors, "first second ");
    append("third ");
    awaitText(survivors, "first second third ");
    logs.get(skipped).erase().join();
    LogEntryId floor = append("fourth ");
    awaitText(survivors, "first second third fourth ");
    assertThat(machines.get(skipped).stored).doesNotContain("second ");

    // The only disk that is lost.
    cutOff.add(complete);
    logs.get(skipped).close();
    cutOff.remove(restarted);
    List<Integer> left = List.of(skipped, restarted);
    left.forEach(
        node -> open(node, new RecoveryEpoch(1, floor, true, RecoveryEpoch.Kind.WITNESSED)));
    awaitText(left, "first second third fourth ");

    assertThat(machines.get(restarted).stored)
        .as("the last member whose disk had the acknowledged entry")
        .contains("second ");
  }

  @Test
  void aMemberThatGivesUpItsLogSalvagesTheEntriesAfterItsSnapshot() throws Exception {
    int ahead = absent;
    for (int node : survivors) {
      copy(logOf(node), folder.resolve("older-" + node));
    }
    append("second ");
    logs.get(ahead).erase().join();
    append("third ");
    stop();
    var epoch = new RecoveryEpoch(1, onAllThree, true, RecoveryEpoch.Kind.WITNESSED);
    for (int node : survivors) {
      DurableFiles.deleteTree(logOf(node));
      copy(folder.resolve("older-" + node), logOf(node));
      open(node, epoch);
    }
    await(() -> isLed(survivors));

    open(ahead, epoch.unvouched());
    await(() -> !logs.get(ahead).isAlive());
    logs.remove(ahead).close();

    assertThat(machines.get(ahead).stored).containsExactly("third ");
  }

  @Test
  void aMemberThatNoLeaderTalksToSalvagesItsLogAndKeepsIt() throws Exception {
    int alone = survivors.getFirst();
    machines.get(alone).canSnapshot = false;
    append("second ");
    awaitText(MEMBERS, "first second ");
    cutOff.add(alone);
    machines.get(alone).stored.clear();

    logs.get(alone).salvage();

    assertThat(machines.get(alone).stored).endsWith("second ");
    cutOff.remove(alone);
    append("third ");
    awaitText(MEMBERS, "first second third ");
  }

  private void open(int node, RecoveryEpoch epoch) {
    machines.put(node, new Text());
    var endpoint = new LoopRpc(new FaultyRpc(node), new ThreadEventLoop("member-" + node));
    logs.put(
        node,
        new RatisLogFactory(endpoint, false)
            .open(0, logOf(node), MEMBERS, epoch, Long.MAX_VALUE, machines.get(node)));
    // The floor of the epoch must be enough by itself.
    logs.get(node).learnFloor(LogEntryId.NONE);
  }

  private Path logOf(int node) {
    return folder.resolve(node + "/log");
  }

  private boolean isLed(List<Integer> nodes) {
    return nodes.stream().anyMatch(node -> logs.get(node).isLeader());
  }

  private int leader() throws InterruptedException {
    while (true) {
      for (int node : MEMBERS) {
        if (!cutOff.contains(node) && logs.get(node).isLeader()) {
          return node;
        }
      }
      Thread.sleep(10);
    }
  }

  private LogEntryId append(String word) throws InterruptedException {
    ReplicatedLog<String> log = logs.get(leader());
    log.append(word.getBytes(UTF_8)).join();
    log.confirmLeadership().join();
    return log.lastCommitted().orElseThrow();
  }

  private void awaitText(List<Integer> nodes, String text) throws InterruptedException {
    await(() -> nodes.stream().allMatch(node -> machines.get(node).text().equals(text)));
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  private final class FaultyRpc extends InProcessRpc {
    FaultyRpc(int self) {
      super(self, handlers);
    }

    @Override
    @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      var handler = handlers.get(List.of(node, request.getClass()));
      if (handler == null || cutOff.contains(self) || cutOff.contains(node)) {
        return failedFuture(RpcException.declined("out of reach"));
      }
      votesAsked.addAndGet(request instanceof AskVote ? 1 : 0);
      var reply = (CompletableFuture<R>) handler.apply(request);
      return unheard.contains(node)
          ? reply.thenCompose(_ -> failedFuture(RpcException.unknown("the reply is lost")))
          : reply;
    }
  }
}
