package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.KnownBug;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.api.View;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.params.IntRangeSource;

/**
 * Two of five nodes lose their disks while the third replica of one shard is away. Batch n is the
 * one link from the hub to leaf n. The times are simulated.
 */
class AcceptedGapTest {
  private static final Shape SHAPE =
      new Shape(5, 5, 300, 100, 100, Duration.ofMinutes(30), Duration.ofHours(1), 200, 0);
  private static final Pattern OFFER =
      Pattern.compile("up to (\\d+) of .* \"ringstream shards accept-gap (\\d+) ([-0-9]+)\"");
  private static final Author ADMIN = Author.cluster("admin");
  private static final int BEFORE = 100;
  private static final int ALL = 200;

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final List<Long> watermarks = new ArrayList<>();
  private World world;
  private Fleet fleet;
  private Host gateway;
  private Host third;
  private List<Host> firstTwo;
  private int shard;

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  /** By turns the third replica follows or leads, and is killed or paused. */
  @ParameterizedTest
  @IntRangeSource(from = 0, to = 4)
  void theShardGoesOnWithoutTheLostLinks(int seed) {
    start(seed, seed % 2 == 1);
    loseTwoDisks(seed / 2 % 2 == 1);
    MatchResult offer = awaitOffer();
    assertThat(Integer.parseInt(offer.group(2))).isEqualTo(shard);
    accept(offer.group(3));

    List<Integer> lost = absent();
    assertThat(lost).isNotEmpty().allMatch(leaf -> leaf >= BEFORE);
    assertThat(lost).hasSizeLessThanOrEqualTo(Integer.parseInt(offer.group(1)));
    assertCounts(ALL - lost.size());

    long newest = ask(node -> node.questions().summary(Freshness.FRESH)).watermark();
    assertThat(newest).isGreaterThan(watermarks.getLast());
    lost.forEach(leaf -> assertThat(save(leaf)).isGreaterThan(newest));
    IntStream.range(0, ALL).forEach(this::save);
    assertThat(absent()).isEmpty();
    assertCounts(ALL);

    accept(offer.group(3));
    List<AuditEntry> audit = ask(node -> node.audit(0, 100));
    assertThat(audit)
        .filteredOn(entry -> entry.action().equals("shard.gap-accepted"))
        .singleElement()
        .matches(entry -> entry.by().equals(ADMIN.name()));
    awaitHealth();
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 2)
  void aDiskThatReturnsAfterwardsBringsNoLostLinkBack(int seed) {
    start(seed, seed % 2 == 1);
    loseTwoDisks(false);
    accept(awaitOffer().group(3));
    List<Integer> lost = absent();
    IntStream.range(ALL, ALL + 50).forEach(this::save);

    for (Host host : firstTwo) {
      host.kill(true);
      host.disk().rollBack();
      host.start();
      awaitHealth();
    }
    fleet.wipeAtOnce(List.of(third));
    awaitHealth();

    assertThat(absent()).isNotEmpty().isEqualTo(lost);
    assertCounts(ALL + 50 - lost.size());
  }

  @Test
  void nothingIsGivenUpUnaskedOrWhileADiskMayReturn() {
    start(1, false);
    assertThat(refusalOf("1-0-0")).contains("no gap");
    loseTwoDisks(false);
    MatchResult offer = awaitOffer();
    world.runFor(120 * SECOND);
    assertThat(awaitOffer().group()).isEqualTo(offer.group());
    assertThat(refusalOf("1-0-1")).contains("another gap");

    Host latest = firstTwo.getFirst();
    latest.kill(true);
    world.runFor(10 * SECOND);
    assertThat(offerInStatus()).isEmpty();
    assertThat(refusalOf(offer.group(3))).contains("[" + latest.id() + "] are away");

    latest.disk().rollBack();
    latest.start();
    awaitHealth();
    assertThat(refusalOf(offer.group(3))).contains("no gap");
    assertThat(absent()).isEmpty();
  }

  @Test
  void theCountIsExactIfTheLeaderHasNotChanged() {
    start(1, false);
    loseTwoDisks(false);
    MatchResult offer = awaitOffer();
    accept(offer.group(3));

    assertThat(absent()).hasSize(Integer.parseInt(offer.group(1)));
  }

  @Test
  void aLostBatchWhoseProducerHasGoneOnIsRefusedAndNeedsANewProducer() {
    start(1, false);
    loseTwoDisks(false);
    accept(awaitOffer().group(3));
    int lost = absent().getFirst();
    for (int sequence = 64; sequence < 100; sequence++) {
      Batch later = batchOf(ALL + sequence, "producer-" + lost, sequence);
      ask(node -> node.links().save(later));
    }

    var refusal = new AtomicReference<Refusal>();
    fleet.ask(gateway, node -> node.links().save(batchOf(lost)), _ -> {}, refusal::set);
    world.runFor(6 * SECOND);
    assertThat(refusal.get().code()).isEqualTo(Code.SEQUENCE_TOO_OLD);

    ask(node -> node.links().save(batchOf(lost, "another", 0)));
    assertThat(absent()).doesNotContain(lost);
  }

  @Test
  void aRepeatedRequestAcceptsNoSecondLoss() {
    start(1, false);
    loseTwoDisks(false);
    String first = awaitOffer().group(3);
    accept(first);
    IntStream.range(0, ALL).forEach(this::save);
    awaitHealth();
    third.kill(false);
    IntStream.range(ALL, ALL + 50).forEach(this::save);
    fleet.wipeAtOnce(firstTwo);
    third.start();
    MatchResult second = awaitOffer();

    accept(first);
    assertThat(awaitOffer().group()).isEqualTo(second.group());
    accept(second.group(3));
    IntStream.range(0, ALL + 50).forEach(this::save);
    assertCounts(ALL + 50);
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 2)
  void linksThatTheLastReplicaHadYetToFetchCanBeGivenUpAndNeverReturn(int seed) {
    start(seed, seed % 2 == 1);
    loseTwoDisksWhileTheThirdFetches();
    MatchResult offer = awaitOffer();
    assertThat(ask(ClusterApi::status).warnings()).noneMatch(it -> it.contains("by themselves"));
    accept(offer.group(3));
    accept(offer.group(3));

    List<Integer> lost = absent();
    assertThat(lost).hasSize(Integer.parseInt(offer.group(1))).allMatch(leaf -> leaf >= BEFORE);
    assertCounts(ALL - lost.size());
    awaitHealth();

    for (Host host : firstTwo) {
      host.kill(true);
      host.disk().rollBack();
      host.start();
      awaitHealth();
      assertCounts(ALL - lost.size());
    }
    fleet.wipeAtOnce(List.of(third));
    awaitHealth();
    cutNothing("rebuild");
    assertThat(absent()).isEqualTo(lost);
    assertCounts(ALL - lost.size());
  }

  @Test
  void aDiskThatReturnsBringsThoseLinksBackUnlessTheyWereGivenUp() {
    start(0, false);
    loseTwoDisksWhileTheThirdFetches();
    MatchResult offer = awaitOffer();

    Host latest = firstTwo.getFirst();
    latest.kill(true);
    world.runFor(5 * SECOND);
    assertThat(refusalOf(offer.group(3))).contains("are away");
    latest.disk().rollBack();
    latest.start();
    awaitHealth();

    assertThat(refusalOf(offer.group(3))).contains("no gap");
    assertCounts(ALL);
  }

  @Test
  void aCutDoesNotDropLaterLinksThatADeposedLeaderHadAtEarlierPositions() {
    start(1, true);
    var late = new ArrayList<Integer>();
    loseTwoDisks(
        false,
        third,
        () -> {
          IntStream.range(BEFORE, ALL - 20).forEach(this::save);
          late.addAll(absent());
          ask(node -> node.jobs().place(Job.Kind.CUT, "all", "true", null, ADMIN));
          world.runFor(20 * SECOND);
          late.forEach(this::save);
          assertCounts(late.size());
        });
    accept(awaitOffer().group(3));

    late.forEach(this::save);

    assertThat(late).isNotEmpty();
    assertCounts(late.size());
  }

  @Test
  @ExpectedToFail(
      value = "A shard reports where only its last eight terms began",
      withExceptions = KnownBug.class)
  void norDoesItAfterMoreThanEightChangesOfLeader() {
    List<Integer> late = acceptAGapBehindACutAfterChangesOfLeader(10);

    List<Integer> missing = absent().stream().filter(late::contains).toList();
    KnownBug.showsIn(() -> assertThat(missing).isEmpty());
  }

  @Test
  void norDoesItAfterAFewChangesOfLeader() {
    assertCounts(acceptAGapBehindACutAfterChangesOfLeader(4).size());
  }

  @Test
  @ExpectedToFail(
      value = "A lost batch that is sent again counts as new links",
      withExceptions = KnownBug.class)
  void aBatchThatIsSentAgainBringsBackNoLinkThatACutHadDropped() {
    start(1, false);
    loseTwoDisks(
        false,
        gateway,
        () -> {
          IntStream.range(BEFORE, ALL).forEach(this::save);
          ask(node -> node.jobs().place(Job.Kind.CUT, "all", "true", null, ADMIN));
          world.runFor(20 * SECOND);
          assertCounts(0);
        });
    accept(awaitOffer().group(3));
    assertCounts(0);

    IntStream.range(0, ALL).forEach(this::save);

    long links = ask(node -> node.questions().summary(Freshness.FRESH)).links();
    KnownBug.showsIn(() -> assertThat(links).isZero());
  }

  @Test
  @ExpectedToFail(
      value = "A gap is final only once its shard has a leader",
      withExceptions = KnownBug.class)
  void aDiskThatReturnsAtOnceBringsNoLostLinkBack() {
    start(1, false);
    loseTwoDisks(false);
    accept(awaitOffer().group(3));

    for (Host host : firstTwo) {
      host.kill(true);
      host.disk().rollBack();
      host.start();
    }
    awaitHealth();

    List<Integer> lost = absent();
    KnownBug.showsIn(() -> assertThat(lost).isNotEmpty());
  }

  /** Returns the leaves that were saved after the cut, and sent again after the gap. */
  private List<Integer> acceptAGapBehindACutAfterChangesOfLeader(int changes) {
    start(1, true);
    var late = new ArrayList<Integer>();
    loseTwoDisks(
        false,
        third,
        () -> {
          IntStream.range(BEFORE, ALL - 20).forEach(this::save);
          late.addAll(absent());
          LogGroup group = fleet.group(shard, RecoveryEpoch.FIRST, List.of());
          for (int change = 1; change <= changes; change++) {
            int successor = firstTwo.get(change % 2).id();
            assertThat(world.runUntil(() -> group.handOver(successor), SECOND)).isTrue();
            // So many that some go to this shard.
            IntStream.range(ALL + 20 * change, ALL + 20 * (change + 1)).forEach(this::save);
          }
          ask(node -> node.jobs().place(Job.Kind.CUT, "all", "true", null, ADMIN));
          world.runFor(20 * SECOND);
          late.forEach(this::save);
          assertCounts(late.size());
        });
    accept(awaitOffer().group(3));
    late.forEach(this::save);
    assertThat(late).isNotEmpty();
    return late;
  }

  private void loseTwoDisksWhileTheThirdFetches() {
    IntStream.range(0, BEFORE).forEach(this::save);
    world.runFor(SECOND);
    third.kill(false);
    IntStream.range(BEFORE, ALL).forEach(this::save);
    cutNothing("erases-the-logs");
    fleet.network().refuse(FetchRange.class::isInstance);
    third.start();
    world.runFor(20 * SECOND);
    assertThat(ask(ClusterApi::status).shards().get(shard).copies()).isEqualTo(2);
    assertThat(offerInStatus()).isEmpty();
    firstTwo.forEach(host -> host.disk().backUp());
    fleet.wipeAtOnce(firstTwo);
    fleet.network().refuse(_ -> false);
  }

  private void cutNothing(String id) {
    ask(node -> node.jobs().place(Job.Kind.CUT, id, WormScan.CUT, null, ADMIN));
    world.runFor(30 * SECOND);
  }

  private void start(int seed, boolean thirdLeads) {
    world = new World(seed, null);
    fleet = new Fleet(world, SHAPE, disks.getPath("/"));
    gateway = fleet.hosts().getFirst();
    fleet.calm();
    world.runFor(30 * SECOND);
    Status status = ask(ClusterApi::status);
    gateway = fleet.hosts().get(status.controlLeader());
    Status.Shard chosen =
        status.shards().stream()
            .filter(it -> !it.members().contains(gateway.id()))
            .findFirst()
            .orElseThrow();
    shard = status.shards().indexOf(chosen);
    List<Host> members = chosen.members().stream().map(fleet.hosts()::get).toList();
    third =
        members.stream()
            .filter(it -> (it.id() == chosen.leader()) == thirdLeads)
            .findFirst()
            .orElseThrow();
    firstTwo = members.stream().filter(it -> it != third).toList();
    ask(node -> node.views().create("all", new View.Definition("true", null), ADMIN));
  }

  private void loseTwoDisks(boolean onlyPausesTheThird) {
    loseTwoDisks(
        onlyPausesTheThird,
        gateway,
        () -> {
          IntStream.range(BEFORE, ALL).forEach(leaf -> watermarks.add(save(leaf)));
          assertCounts(ALL);
        });
  }

  private void loseTwoDisks(
      boolean onlyPausesTheThird, Host takerOfTheLast, Runnable whileTheThirdIsAway) {
    IntStream.range(0, BEFORE).forEach(leaf -> watermarks.add(save(leaf)));
    // If the third leads, its log ends with links that the shard will put at other positions.
    firstTwo.forEach(host -> host.life().pause(300 * MILLI));
    for (int leaf = ALL - 20; leaf < ALL; leaf++) {
      Batch batch = batchOf(leaf);
      fleet.ask(takerOfTheLast, node -> node.links().save(batch), _ -> {}, _ -> {});
    }
    world.runFor(250 * MILLI);
    long backMicros = world.nowMicros() + 60 * SECOND;
    if (onlyPausesTheThird) {
      third.life().pause(60 * SECOND);
    } else {
      third.kill(false);
    }
    world.runFor(5 * SECOND);
    whileTheThirdIsAway.run();
    assertThat(world.nowMicros()).isLessThan(backMicros);
    firstTwo.forEach(host -> host.disk().backUp());
    fleet.wipeAtOnce(firstTwo);
    world.runFor(backMicros - world.nowMicros());
    third.start();
  }

  private MatchResult awaitOffer() {
    world.runFor(30 * SECOND);
    return offerInStatus()
        .orElseThrow(() -> new AssertionError(ask(ClusterApi::status).warnings()));
  }

  private Optional<MatchResult> offerInStatus() {
    return ask(ClusterApi::status).warnings().stream()
        .flatMap(warning -> OFFER.matcher(warning).results())
        .filter(offer -> Integer.parseInt(offer.group(2)) == shard)
        .findFirst();
  }

  private void awaitHealth() {
    world.runFor(60 * SECOND);
    Status status = ask(ClusterApi::status);
    assertThat(status.whole()).as("healthy: %s", status.warnings()).isTrue();
  }

  private void accept(String gap) {
    ask(node -> node.nodes().acceptGap(shard, gap, ADMIN));
  }

  private String refusalOf(String gap) {
    var refusal = new AtomicReference<Refusal>();
    fleet.ask(gateway, node -> node.nodes().acceptGap(shard, gap, ADMIN), _ -> {}, refusal::set);
    world.runFor(6 * SECOND);
    assertThat(refusal.get().code()).isEqualTo(Code.CONFLICT);
    return refusal.get().detail();
  }

  private List<Integer> absent() {
    return IntStream.range(0, ALL)
        .filter(
            leaf ->
                !ask(node -> node.questions().connected("hub", "leaf-" + leaf, Freshness.FRESH))
                    .connected())
        .boxed()
        .toList();
  }

  private void assertCounts(int links) {
    var options =
        new Options(new LinkFilter(null, false), 1_000, Freshness.FRESH, new ClientKey("", ""));
    assertThat(ask(node -> node.linkQueries().neighbors("hub", false, null, options)).neighbors())
        .hasSize(links)
        .allMatch(leaf -> leaf.links() == 1);
    assertThat(ask(node -> node.questions().summary(Freshness.FRESH)).links()).isEqualTo(links);
    assertThat(
            ask(node -> node.views().ask("all", view -> view.questions().summary(Freshness.FRESH)))
                .answer()
                .links())
        .isEqualTo(links);
  }

  private long save(int leaf) {
    return ask(node -> node.links().save(batchOf(leaf)));
  }

  private static Batch batchOf(int leaf) {
    return batchOf(leaf, "producer-" + leaf, 0);
  }

  private static Batch batchOf(int leaf, String producer, long sequence) {
    var links = new ChunkBuilder();
    links.add(new Link("hub", "leaf-" + leaf, Sensors.EPOCH, "", List.of()));
    return new Batch(
        new Batch.Origin(producer, sequence, 0),
        new ClientKey("", ""),
        List.of(PackedChunk.of(links.take())));
  }

  /** Asks again after a refusal, for a minute. */
  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> question) {
    var answer = new AtomicReference<T>();
    var refusal = new AtomicReference<Refusal>();
    for (long end = world.nowMicros() + 60 * SECOND; world.nowMicros() < end; ) {
      refusal.set(null);
      fleet.ask(gateway, question::apply, answer::set, refusal::set);
      world.runUntil(() -> answer.get() != null || refusal.get() != null, 10 * SECOND);
      if (answer.get() != null) {
        return answer.get();
      }
      world.runFor(500 * MILLI);
    }
    throw new AssertionError("no answer", refusal.get());
  }
}
