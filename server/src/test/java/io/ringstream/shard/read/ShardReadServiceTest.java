package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunks;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.protocol.Arrivals;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.protocol.ShardMessages.Export;
import io.ringstream.shard.protocol.ShardMessages.Exported;
import io.ringstream.shard.protocol.ShardMessages.Fetch;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica with three chunks of one link each, whose feed loop is too busy to run anything. */
class ShardReadServiceTest {
  private static final long LINKS = 3;
  private static final long WATERMARK = 5;
  private static final Formula ALL = new Formula.Constant(true);
  private static final CountMatches DRY_RUN =
      new CountMatches(
          0, MatchTally.EMPTY.extendedTo(LINKS), WATERMARK, 1, ALL, null, 1_000, 0, null, null);

  private final ManualEventLoop scan = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final ClusterMetadata founding = TestMetadata.founding(1);
  private ShardStateMachine copy;
  private MetadataCache metadataCache;
  private ShardReadService service;

  @BeforeEach
  void start(@TempDir Path folder) {
    copy = new ShardStateMachine(folder, 1);
    copy.open(null);
    for (int link = 0; link < LINKS; link++) {
      var one = new Link("host:" + link, "host:hub", Instant.EPOCH, "s", List.of());
      copy.store().append(Chunks.pack(List.of(one)));
      copy.store().commit();
    }
    metadataCache = TestMetadata.metadataCache(folder, founding);
    service =
        new ShardReadService(
            new LoopRpc(peers, new ManualEventLoop()),
            new ManualEventLoop(),
            new LoopRpc(peers, scan),
            new LoopRpc(peers, scan),
            metadataCache,
            _ -> copy,
            new ForestMemoryLimits(4, 0, 0, 1_000));
  }

  @AfterEach
  void close() {
    copy.close();
  }

  @Test
  void aDryRunThatACutOvertakesGivesNoCounts() {
    CompletableFuture<CountedMatches> overtaken = peers.ask(DRY_RUN);
    scan.execute(() -> hear(cutOfAll(new JobRecord.Done(WATERMARK + 1, LINKS, 0, false))));
    scan.runFor(0);

    assertThat(overtaken.exceptionNow()).hasMessageContaining("a cut has taken effect");
  }

  @Test
  void aCountThatIsInterruptedAndExtendedReadsEveryLinkOnce() {
    for (long first = 1; first < 90_000; first += 3_000) {
      List<Link> links =
          LongStream.range(first, first + 3_000)
              .mapToObj(time -> new Link("a", "b", Instant.ofEpochMilli(time), "s", List.of()))
              .toList();
      copy.store().append(Chunks.pack(links));
      copy.store().commit();
    }
    long counted = 0;
    MatchTally tally = answer(DRY_RUN).tally();

    for (long end : new long[] {50_001, LINKS + 90_000}) {
      tally = tally.extendedTo(end);
      while (!tally.isComplete()) {
        CountedMatches turn =
            answer(new CountMatches(0, tally, WATERMARK, 1, ALL, null, 0, 0, 0L, null));
        long links = turn.arrivals().stream().mapToLong(Arrivals::links).sum();
        assertThat(links).isLessThanOrEqualTo(4_096);
        counted += links;
        tally = turn.tally();
      }
    }

    assertThat(tally.matching()).isEqualTo(LINKS + 90_000);
    assertThat(counted).isEqualTo(90_000);
  }

  @Test
  void theAgingOfAnEarlierReleaseGetsNoCount() {
    var sampling =
        new CountMatches(0, DRY_RUN.earlier(), WATERMARK, 1, ALL, null, 0, 1, null, null);

    CompletableFuture<CountedMatches> reply = peers.ask(sampling);
    scan.runFor(0);

    assertThat(reply.exceptionNow()).hasMessageContaining("needs a quota");
  }

  @Test
  void aDryRunDoesNotApplyACutThatWasCancelledWhileItRan() {
    hear(
        cutOfAll(new JobRecord.Running())
            .withGenerations(founding.forests().serving(), ForestGeneration.empty(2, 1, 1)));
    assertThat(
            service
                .readFor(2, 0, new PositionRange(0, LINKS), 1_000, Reach.NOTHING)
                .filterInto((_, _, _) -> {})
                .links())
        .isZero();

    hear(cutOfAll(new JobRecord.Cancelled()));

    assertThat(answer(DRY_RUN).tally().matching()).isEqualTo(LINKS);
  }

  @Test
  void aBackupsPageEndsEarlyIfItsLinksTakeLongAndTheNextGoesOnFromThere() {
    var all = new Export(0, 0, LINKS, WATERMARK, 1);
    assertThat(answer(all).reached()).isEqualTo(LINKS);
    var slow = new BackupReader(new HastyClock(), metadataCache, _ -> copy);

    Exported first = slow.export(all);
    Exported next = slow.export(new Export(0, first.reached(), LINKS, WATERMARK, 1));

    assertThat(first.reached()).isOne();
    assertThat(sourcesIn(first)).containsExactly("host:0");
    assertThat(sourcesIn(next)).containsExactly("host:1");
  }

  @Test
  void aCutOvertakesACopyThroughTheCommandThoughABackupToAStoreGoesOn() {
    var running = new BackupRecord.Running(0, null, List.of(), 0, null, List.of());
    var toAStore = new BackupRecord("b", "file:///store", false, "ann", 1, running);
    hear(
        cutOfAll(new JobRecord.Done(WATERMARK + 1, LINKS, 0, false))
            .withBackups(new BackupCatalog(List.of(toAStore), 1, Map.of(), null)));
    var all = new Export(0, 0, LINKS, WATERMARK, 1);

    CompletableFuture<Exported> page = peers.ask(all);
    scan.runFor(0);

    assertThat(page.exceptionNow()).hasMessageContaining("The cut all has overtaken");
    assertThat(service.backupSource().links(all).positions()).containsExactly(0, 1, 2);
  }

  @Test
  void linksAreFetchedWithoutTheFeedLoop() {
    assertThat(answer(fetchOf(0, 2)).links()).map(Link::src).containsExactly("host:0", "host:2");
  }

  @Test
  void aFetchEndsEarlyIfItsLinksTakeLong() {
    var rules = new ReadFilter(founding, 0, AppliedJobs.at(founding, WATERMARK), 0);

    var slow = new LinkFetch(new HastyClock(), copy.store(), rules, fetchOf(1, 2));

    assertThat(slow.run().resultNow().links()).map(Link::src).containsExactly("host:1");
  }

  private static Fetch fetchOf(long... positions) {
    return new Fetch(0, positions, true, WATERMARK, 1, 1 << 20);
  }

  private ClusterMetadata cutOfAll(JobRecord.State state) {
    var spec = new JobSpec(Job.Kind.CUT, "all", "true", ALL, null, "desk", 0);
    return founding.with(new JobRecord(1, spec, 2, new long[] {LINKS}, state));
  }

  private void hear(ClusterMetadata metadata) {
    metadataCache.adopt(
        MetadataUpdate.of(metadata.withVersion(metadataCache.metadata().version() + 1), 0));
  }

  private <R> R answer(RpcRequest<R> request) {
    CompletableFuture<R> reply = peers.ask(request);
    scan.runFor(0);
    return reply.resultNow();
  }

  private static List<String> sourcesIn(Exported page) {
    return page.chunks().stream()
        .flatMap(chunk -> Chunks.linksOf(chunk).stream())
        .map(Link::src)
        .toList();
  }

  /** A second passes between any two looks at it. */
  private static final class HastyClock implements EventLoop {
    private long nowMillis;

    @Override
    public long nowMillis() {
      nowMillis += 1_000;
      return nowMillis;
    }

    @Override
    public void after(long millis, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
