package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.forest.BundleBuilder;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One feeder and one home, between which the test delivers the requests. */
class WindowFeederTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc network = new ManualRpc();
  private final ClusterMetadata founding = TestMetadata.laidOut(1, 0);
  private final NameHasher fingerprints = new NameHasher(founding.key());
  private MetadataCache metadataCache;
  private WindowFeeder feeder;
  private Home home;
  private final Home standby =
      new Home(0, 1_000, (names, _) -> new NameLookupResults(names.length / 2));
  private Attempt attempt;
  private long position;
  private long watermark;

  @BeforeEach
  void start(@TempDir Path folder) {
    metadataCache = TestMetadata.metadataCache(folder, founding);
    feeder = new WindowFeeder(new LoopRpc(network, loop), metadataCache, 64 * 1024);
    beginEpoch(1, 0);
  }

  @Test
  void aWindowOfCachedNamesSendsNothing() {
    feedAndDeliver("a", "b");
    feedAndDeliver("a", "b");

    WindowOutcome outcome = feed("b", "a").getNow(null);

    assertThat(outcome.requests()).isZero();
    assertThat(outcome.bundle()).isEmpty();
  }

  @Test
  void theLeavesOfAHubThatAnotherWindowWonNeedNoJoin() {
    var first = feed("hub", "a", "hub", "b");
    var second = feed("hub", "c", "d", "hub");
    deliver();

    assertThat(first.getNow(null).joins() + second.getNow(null).joins()).isZero();
    assertThat(record("hub").set().size()).isEqualTo(3);
    assertThat(record("d").set())
        .isEqualTo(new NameRecord.FirstSet(record("hub").set().label(), 0));
    assertThat(record("d").depth()).isEqualTo(record("hub").depth() + 1);
  }

  @Test
  void aLongChainIsCutIntoPiecesThatKeepTheDepthLimit() {
    String[] chain =
        IntStream.range(0, 200).mapToObj(end -> "n" + (end + 1) / 2).toArray(String[]::new);

    assertThat(feedAndDeliver(chain).joins()).isEqualTo(3);
    assertThat(record("n31").depth()).isEqualTo(NameRecord.MAX_DEPTH);
    assertThat(record("n32").depth()).isZero();
  }

  @Test
  void aStandbyHasTheSameRecordsFromTheSameWatermarkOn() {
    attempt = new Attempt(1, 0, List.of()).with(0, 0, new HomeRoutes(new int[] {0}, new int[] {1}));
    feedAndDeliver("a", "b", "c", "d", "e", "e");
    long first = position;
    feed("hub", "f", "hub", "g", "b", "h");
    feed("hub", "i", "j", "hub", "j", "k");
    deliver();

    long[] names =
        Label.flatten(
            Stream.of("a b c d e f g h i j k hub".split(" ")).map(fingerprints::of).toList());
    for (long at : List.of(first, position)) {
      var lookup = new LookUpAtHome(new RingEpochId(1, 1), names, 0, at, 0, null);
      assertThat(standby.find(lookup).foundCount()).isEqualTo(at == first ? 5 : 12);
      assertThat(standby.find(lookup).encode()).isEqualTo(home.find(lookup).encode());
    }
  }

  @Test
  void aQuestionDoesNotSeeTheNamesOfALaterWatermark() {
    feedAndDeliver("a", "b");
    long watermark = position;
    feedAndDeliver("b", "c");

    assertThat(find("b", watermark).isFound(0)).isTrue();
    assertThat(find("c", watermark).isFound(0)).isFalse();
    assertThat(find("c", position).isFound(0)).isTrue();
  }

  /**
   * Epoch 2 fed era 0 again and retired it, so the base of epoch 3 covers an era whose names this
   * node has from epoch 1.
   */
  @Test
  void aNodeThatMissedAnEpochForgetsTheNamesOfAnEraThatItNeverSawRetired() {
    feedAndDeliver("a", "b");
    feedAndDeliver("a", "b");

    beginEpoch(3, 1);
    feed("a", "b");

    assertThat(network.waiting(ClaimNames.class))
        .singleElement()
        .satisfies(claim -> assertThat(claim.claims()).hasSize(2 * ClaimCodec.CLAIM_BYTES));
  }

  @Test
  void theNamesOfAnEraThatWasSeenRetiredOutlastTheirEpoch() {
    feedAndDeliver("a", "b");
    feedAndDeliver("a", "b");
    adopt(1, 1);

    beginEpoch(3, 1);

    assertThat(feed("a", "b").getNow(null).requests()).isZero();
  }

  @Test
  void aReplyOfAnEarlierEpochIsNotCached() {
    feedAndDeliver("a", "b");
    var late = feed("a", "b");
    adopt(2, 0);
    deliver();

    feed("a", "b");

    assertThat(late.getNow(null).failed()).isTrue();
    assertThat(network.waiting(ClaimNames.class)).hasSize(1);
  }

  @Test
  void aNodeThatFeedsNothingUntilTheEraOfATakeoverHasRetiredForgetsItsNames() {
    feedTwoRounds();
    adopt(1, 1, 0);
    adopt(1, 1, 1);

    attempt = firstAttemptOfTerm(1);
    feed("a", "b");

    assertThat(network.waiting(ClaimNames.class)).hasSize(1);
  }

  @Test
  void theNamesOfAnEraThatWasSeenRetiredOutlastTheirHead() {
    feedTwoRounds();
    adopt(1, 0, 1);
    adopt(1, 1, 1);

    attempt = firstAttemptOfTerm(1);

    assertThat(feed("a", "b").getNow(null).requests()).isZero();
  }

  @Test
  void aReplyToAWindowOfAnEarlierHeadIsNotCached() {
    attempt = new Attempt(1, 0, List.of());
    feedAndDeliver("a", "b");
    attempt = new Attempt(2, 1, List.of());
    var late = feed("a", "b");
    adopt(1, 1, 1);
    deliver();

    attempt = firstAttemptOfTerm(1);
    feed("a", "b");

    assertThat(late.getNow(null).failed()).isTrue();
    assertThat(network.waiting(ClaimNames.class)).hasSize(1);
  }

  private void feedTwoRounds() {
    for (int round = 1; round <= 2; round++) {
      attempt = new Attempt(round, round - 1, List.of());
      feedAndDeliver("a", "b");
    }
  }

  private static Attempt firstAttemptOfTerm(long term) {
    return new Attempt(new StageAssignment(0, 1, term).firstNumber() + 1, 0, List.of());
  }

  private void beginEpoch(long ringEpoch, int retired) {
    home = new Home(retired, 1_000, (names, _) -> new NameLookupResults(names.length / 2));
    adopt(ringEpoch, retired);
  }

  private void adopt(long ringEpoch, int retired) {
    adopt(ringEpoch, 0, retired);
  }

  private void adopt(long ringEpoch, long headTerm, int retired) {
    ForestGeneration first = founding.forests().serving();
    var homes = new HomeAssignment(List.of(new HomeAssignment.Host(0, 1)), List.of(), 1_000, 500);
    DirectoryAssignment directory =
        first.directory().withEras().withSealed(retired).withRetired(retired, ringEpoch);
    var generation =
        new ForestGeneration(
            first.id(),
            0,
            ringEpoch,
            first
                .ring()
                .with(homes)
                .withHead(first.ring().head().inTerm(headTerm))
                .inTerm(headTerm),
            directory,
            first.base(),
            0,
            0,
            null,
            null);
    ClusterMetadata last = metadataCache.metadata();
    metadataCache.adopt(
        MetadataUpdate.of(last.with(generation).withVersion(last.version() + 1), 0));
    loop.runFor(0);
  }

  /** Each two names are a link. A round's watermark is the position after its first window. */
  private CompletableFuture<WindowOutcome> feed(String... ends) {
    int links = ends.length / 2;
    Chunk chunk =
        Chunks.of(
            IntStream.range(0, links)
                .mapToObj(i -> new Link(ends[2 * i], ends[2 * i + 1], Instant.EPOCH, "", List.of()))
                .toList());
    var rows = new BitSet();
    rows.set(0, links);
    var bundler = new BundleBuilder(links).begin(founding.key(), position, links);
    bundler.add(chunk, rows, LongStream.range(position, position + links).toArray());
    position += links;
    watermark = network.waiting(ClaimNames.class).isEmpty() ? position : watermark;
    ForestGeneration generation = metadataCache.metadata().forests().serving();
    int retired = generation.directory().retired();
    return feeder.feed(
        new WindowFeeder.Context(generation.ringEpochId(), retired, watermark, retired, attempt),
        bundler.bundle(),
        null);
  }

  private WindowOutcome feedAndDeliver(String... ends) {
    CompletableFuture<WindowOutcome> outcome = feed(ends);
    deliver();
    return outcome.getNow(null);
  }

  /** All claims arrive before any bind, and the later binds before the earlier. */
  private void deliver() {
    for (ClaimNames claim : network.waiting(ClaimNames.class)) {
      network.reply(ClaimNames.class, claim::equals, home.claim(claim));
    }
    loop.runFor(0);
    for (int exchange = 0; exchange < 2; exchange++) {
      for (BindNames bind : network.waiting(BindNames.class).reversed()) {
        (bind.standbyBinds() == null ? home : standby)
            .bind(bind)
            .thenAccept(
                states ->
                    network.reply(BindNames.class, bind::equals, new NameStates(states, null)));
      }
      loop.runFor(0);
    }
  }

  private NameLookupResults find(String name, long watermark) {
    long[] fingerprint = Label.flatten(List.of(fingerprints.of(name)));
    return home.find(new LookUpAtHome(new RingEpochId(1, 1), fingerprint, 0, watermark, 0, null));
  }

  private NameRecord record(String name) {
    return find(name, Long.MAX_VALUE).record(0, fingerprints.of(name));
  }
}
