package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Order;
import io.ringstream.consensus.Candidacy;
import io.ringstream.consensus.EntryId;
import io.ringstream.consensus.Epoch;
import io.ringstream.consensus.Machine;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.consensus.Seat;
import io.ringstream.forest.ForestTotals;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy that has lost its log, and so has set aside links that the ring once took from it. */
class CaretakerTest {
  private static final long FED_LINKS = 100;

  private final ManualLoop loop = new ManualLoop();
  @TempDir private Path folder;
  private Seat<List<Outcome>, ShardMachine> seat;
  private ShardMachine machine;

  @BeforeEach
  void startWithoutASnapshot() throws IOException {
    Files.createFile(Files.createDirectory(folder.resolve("links")).resolve("the-last-copy"));
    machine = new ShardMachine(folder, 1);
    seat = new Seat<>(0, folder, Long.MAX_VALUE, CaretakerTest::open, loop, () -> machine);
    seat.take(List.of(0), Epoch.FIRST);
    loop.runFor(0);
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"TAGGING", "MUTE"})
  void whatWasSetAsideOutlastsAnOrderThatDeletesNothing(Order.Kind kind) {
    machine.store().skip();
    machine.store().commit();

    purgeAfter(kind, 1);

    assertThat(folder.resolve(Seat.ASIDE)).isNotEmptyDirectory();
  }

  @Test
  void whatWasSetAsideGoesWithACutSinceItMayHoldDroppedLinks() {
    machine.store().skip();
    machine.store().commit();

    purgeAfter(Order.Kind.CUT, 1);

    assertThat(folder.resolve(Seat.ASIDE)).doesNotExist();
  }

  @Test
  void aCutIsNotPurgedWhileTheOnlyCopyOfADamagedSegmentIsKept() throws IOException {
    Stores.save(machine.store(), 3, 1);
    machine.store().closeSegment();
    Path segment = Stores.segmentFiles(folder.resolve("links")).getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[40] ^= 1;
    Files.write(segment, bytes);

    careAfter(Order.Kind.CUT, machine.store().end());

    Path kept = Path.of(segment + ".damaged");
    assertThat(kept).hasBinaryContent(bytes);
    assertThat(machine.purgedThrough()).isZero();

    Files.delete(kept);
    loop.runFor(1_000);
    assertThat(machine.purgedThrough()).isEqualTo(1);
  }

  private void purgeAfter(Order.Kind kind, long scopeEnd) {
    careAfter(kind, scopeEnd);
    assertThat(machine.purgedThrough()).as("orders purged").isEqualTo(1);
  }

  private void careAfter(Order.Kind kind, long scopeEnd) {
    String tag = kind == Order.Kind.TAGGING ? "tag" : null;
    var terms = new Terms(kind, "id", "true", new Formula.Constant(true), tag, "desk", 0);
    var done = new Directive.Done(2, 0, 0, false);
    Plan founding = Plans.founding(1);
    var fed =
        new Checkpoint(
            2, new long[] {FED_LINKS}, FED_LINKS, OrderCounts.NONE, ForestTotals.EMPTY, List.of());
    Plan plan =
        founding
            .with(founding.serving().restartedFrom(fed))
            .with(new Directive(1, terms, 1, new long[] {scopeEnd}, done));
    Briefing briefing = Plans.briefing(folder, plan);
    var upkeep = new Endpoint(new ManualPeers(), loop);

    new Caretaker(
        0, folder, upkeep, briefing, seat, seat.taken().orElseThrow(), Duration.ofDays(1));
    loop.runFor(1_000);
  }

  private static <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      Epoch epoch,
      long snapshotBytes,
      Machine<R> machine) {
    machine.open(null);
    return new LoneLog<>(machine);
  }

  /** The log of a group of one, which keeps nothing. */
  private record LoneLog<R>(Machine<R> machine) implements ReplicatedLog<R> {
    @Override
    public CompletableFuture<R> append(byte[] entry) {
      return completedFuture(machine.apply(entry));
    }

    @Override
    public CompletableFuture<Done> erase() {
      machine.snapshot();
      return completedFuture(Done.DONE);
    }

    @Override
    public boolean isLeader() {
      return true;
    }

    @Override
    public CompletableFuture<Done> confirmLeadership() {
      return completedFuture(Done.DONE);
    }

    @Override
    public Optional<EntryId> lastCommitted() {
      return Optional.empty();
    }

    @Override
    public Optional<Candidacy> candidacy() {
      return Optional.empty();
    }

    @Override
    public boolean isReadableIn(int epoch) {
      return true;
    }

    @Override
    public int leader() {
      return 0;
    }

    @Override
    public boolean isCaughtUp() {
      return true;
    }

    @Override
    public Set<Integer> members() {
      return Set.of(0);
    }

    @Override
    public void steer(List<Integer> wanted, boolean firstIsReady) {}

    @Override
    public boolean isAlive() {
      return true;
    }

    @Override
    public void close() {}
  }
}
