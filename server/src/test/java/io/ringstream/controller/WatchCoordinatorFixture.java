package io.ringstream.controller;

import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.api.Token;
import io.ringstream.controller.rename.NameDoubts;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.forest.EntityLookup;
import io.ringstream.ingest.Renamings;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.service.Author;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.LinkLookup;
import io.ringstream.watch.LinkWatches;
import io.ringstream.watch.StoredAlert;
import io.ringstream.watch.WatchEnvironment;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** The watches of an active controller, whose forests a test plays. */
abstract class WatchCoordinatorFixture implements CommitBatcher.Listener, GroupLookup, LinkLookup {
  static final Author ANALYST = new Author("ann", Token.Role.ANALYST, "ann's");
  static final Author ADMIN = new Author("root", Token.Role.ADMIN, "root's");

  final ManualEventLoop loop = new ManualEventLoop();
  private final ControllerStateMachine machine = CommitBatcherTest.founded(1);
  private final ManualLog<Boolean> log = new ManualLog<>(machine);
  final CommitBatcher rounds = new CommitBatcher(log, machine, loop, 0, this);
  final HeadReportTracker rings = new HeadReportTracker(loop::nowMillis);
  long doubtfulMillis;
  long freeDiskBytes = Long.MAX_VALUE;
  long calendarAheadMillis;
  final Set<Long> lostGenerations = new HashSet<>();
  final WatchCoordinator watches =
      new WatchCoordinator(
          rounds,
          new ChangeFence(log, loop.nowMillis()),
          loop,
          () -> Instant.ofEpochMilli(nowMillis()),
          () -> doubtfulMillis,
          new WatchEnvironment(this, this, null, null, new Random(1), new Renamings(), null, loop),
          Long.MAX_VALUE,
          () -> freeDiskBytes,
          new WatchSwitchGuard.RingHealth(rings, this::isLost));

  @BeforeEach
  void createTokens() {
    decide(state -> AccessTokenUpdater.set(state, token(ADMIN, Token.Role.ADMIN)));
    decide(state -> AccessTokenUpdater.set(state, token(ANALYST, Token.Role.ANALYST)));
  }

  long nowMillis() {
    return loop.nowMillis() + calendarAheadMillis;
  }

  void decide(Consumer<NextControllerState> decision) {
    await(rounds.pendingRequest(decision, _ -> true)).resultNow();
  }

  CompletableFuture<?> await(CompletableFuture<?> reply) {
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

  boolean isLost(ForestGeneration generation) {
    return lostGenerations.contains(generation.id());
  }

  long watermark() {
    return rounds.state().ledger().ringWatermark();
  }

  Groups groupsOf(List<Label> entities, boolean areConnected) {
    return new Groups(
        watermark(),
        entities.stream()
            .map(entity -> areConnected ? new Label(1, 1) : entity)
            .map(group -> new EntityLookup(group, group, 1, 0, 0, 0))
            .toList());
  }

  /** Every name is an entity. */
  @Override
  public CompletableFuture<Sightings> search(
      long generation, List<Label> names, SearchedStages earlier) {
    var all = new BitSet();
    all.set(0, names.size());
    return loop.pause(1).thenApply(_ -> new Sightings(watermark(), all, SearchedStages.NONE));
  }

  /** The shards never answer. */
  @Override
  public CompletableFuture<Found> search(Extent at, LinkWatches lists, Search search) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<List<Alert>> show(Extent at, List<StoredAlert> alerts) {
    return new CompletableFuture<>();
  }

  @Override
  public void beforePendingRequests(NextControllerState pendingState) {
    pendingState.audit().date(Instant.EPOCH);
    watches.expiries().reconcile(pendingState);
  }

  @Override
  public void afterPendingRequests(NextControllerState pendingState) {
    NameDoubts.reconcile(rounds.state().metadata(), pendingState, nowMillis());
    watches.renamings().reconcile(pendingState);
  }

  @Override
  public void committed(ControllerState state) {
    watches.committed();
  }

  /** No listing ever ends. */
  @Override
  public CompletableFuture<Answer.Groups> largest(long asked, long minSize, int limit) {
    return new CompletableFuture<>();
  }
}
