package io.ringstream.controller;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.WatchMessages.DeleteWatch;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchEnvironment;
import io.ringstream.watch.WatchLists;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes to watches, beside a forest that gives no answers. */
class WatchCoordinatorTest implements CommitBatcher.Listener, GroupLookup {
  private static final Author ANALYST = new Author("ann", Token.Role.ANALYST, "ann's");
  private static final Author ADMIN = new Author("root", Token.Role.ADMIN, "root's");

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ControllerStateMachine machine = CommitBatcherTest.founded(1);
  private final ManualLog<Boolean> log = new ManualLog<>(machine);
  private final CommitBatcher rounds = new CommitBatcher(log, machine, loop, 0, this);
  private final WatchCoordinator watches =
      new WatchCoordinator(
          rounds,
          new ChangeFence(log, loop.nowMillis()),
          loop,
          InstantSource.fixed(Instant.EPOCH),
          new WatchEnvironment(this, null, null, null, new Random(1)),
          new WatchSwitchGuard.RingHealth(new HeadReportTracker(loop::nowMillis), _ -> false));

  @BeforeEach
  void createTokens() {
    decide(state -> AccessTokenUpdater.set(state, token(ADMIN, Token.Role.ADMIN)));
    decide(state -> AccessTokenUpdater.set(state, token(ANALYST, Token.Role.ANALYST)));
  }

  @Test
  void aWatchThatHoldsUpAJobIsRemovedUncheckedOnlyOnExplicitOrder() {
    await(put(1, ANALYST));
    assertThat(await(watches.delete(new DeleteWatch("feed", true, ADMIN))))
        .as("while no job waits")
        .isCompletedExceptionally();
    var cut = new JobRecord(1, TestMetadata.largeCut(1), 1, new long[1], new JobRecord.Running());
    decide(state -> state.revise(state.metadata().with(cut)));
    loop.runFor(130_000);
    assertThat(watches.warnings()).anyMatch(warning -> warning.startsWith("A job waits"));

    assertThat(await(watches.delete(new DeleteWatch("feed", false, ADMIN))))
        .isCompletedExceptionally();
    assertThat(rounds.state().watches().watches()).containsKey("feed");

    assertThat(await(watches.delete(new DeleteWatch("feed", true, ADMIN)))).isCompleted();
    assertThat(rounds.state().audit()).extracting(AuditEntry::action).contains("watches.unchecked");
  }

  @Test
  void anAnalystsChangesAreLimitedAndAnAdminsAreNot() {
    int watch = 0;
    while (watch < 2 * WatchCoordinator.BURST_OF_CHANGES
        && !await(put(watch + 1, ANALYST)).isCompletedExceptionally()) {
      watch++;
    }

    assertThat(watch).isBetween(WatchCoordinator.BURST_OF_CHANGES, 2_100);
    assertThat(await(put(watch, ANALYST))).as("no change").isCompleted();
    assertThat(await(put(watch + 1, ADMIN))).isCompleted();
    loop.runFor(WatchCoordinator.CHANGE_EVERY_MILLIS);
    assertThat(await(put(watch + 2, ANALYST))).isCompleted();
  }

  private CompletableFuture<?> put(int names, Author author) {
    var a = PackedNameList.of(IntStream.range(0, names).mapToObj("%04d"::formatted).toList());
    return watches.put(
        new PutWatch(
            "feed",
            new WatchLists(a, PackedNameList.of(List.of("vault"))),
            null,
            null,
            null,
            null,
            null,
            author));
  }

  private void decide(Consumer<NextControllerState> decision) {
    await(rounds.pendingRequest(decision, _ -> true)).resultNow();
  }

  private CompletableFuture<?> await(CompletableFuture<?> reply) {
    for (int millis = 0; millis < 60_000 && !reply.isDone(); millis++) {
      loop.runFor(1);
      if (log.waitingAppends() > 0) {
        log.commit();
      }
      if (log.waitingConfirmations() > 0) {
        log.confirm();
      }
    }
    return reply;
  }

  private static Token token(Author owner, Token.Role role) {
    return new Token(owner.name(), role, owner.name() + "'s", null, "test", Instant.EPOCH);
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return failedFuture(RpcException.declined("the ring is full"));
  }

  @Override
  public CompletableFuture<Sightings> search(
      long generation, List<Label> names, SearchedStages earlier) {
    return failedFuture(RpcException.declined("the ring is full"));
  }

  @Override
  public void beforePendingRequests(NextControllerState pendingState) {
    pendingState.audit().date(Instant.EPOCH);
  }

  @Override
  public void afterPendingRequests(NextControllerState pendingState) {}

  @Override
  public void committed(ControllerState state) {
    watches.committed();
  }
}
