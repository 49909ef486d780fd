package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dry run over 100 links is complete at watermark 9, and goes on after a job at watermark 10. */
class DryRunCursorTest {
  private static final String READS_TAGS = "!('incident-7' in tags)";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  @TempDir private Path data;
  private MetadataCache cache;
  private JobService service;

  @Test
  void aTaggingMakesAPredicateOnTagsCountAgain() {
    String cursor = countUnder(Map.of(), READS_TAGS);
    hearOf(Job.Kind.TAGGING);

    assertThat(finish(resume(READS_TAGS, cursor), 60).wouldDrop()).isEqualTo(60);
  }

  @Test
  void aTaggingMakesAHoldOnTagsCountAgain() {
    var hold = new StoredHold(READS_TAGS, 0, "root", 0, List.of());
    String cursor = countUnder(Map.of("evidence", hold), "true");
    hearOf(Job.Kind.TAGGING);

    assertThat(finish(resume("true", cursor), 60).wouldDrop()).isEqualTo(60);
  }

  @Test
  void aCountThatReadsNoTagsKeepsItsWork() {
    String cursor = countUnder(Map.of(), "true");
    hearOf(Job.Kind.TAGGING);
    resume("true", cursor);

    assertThat(peers.waiting(CountMatches.class).getFirst().earlier().isComplete()).isTrue();
  }

  @Test
  void aNodeThatHasYetToHearOfACutDoesNotCountTheDeletedLinks() {
    CompletableFuture<DryRun> resumed = resume("true", countUnder(Map.of(), "true"));
    hearOf(Job.Kind.CUT);
    loop.runFor(100);

    assertThat(finish(resumed, 0).wouldDrop()).isZero();
  }

  private String countUnder(Map<String, StoredHold> holds, String predicate) {
    cache = TestMetadata.metadataCache(data, TestMetadata.founding(1).withHolds(holds));
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    var endpoint = new LoopRpc(peers, loop);
    var calendar = new ClusterClock(InstantSource.fixed(Instant.EPOCH), () -> 0);
    service =
        new JobService(
            endpoint, loop, cache, new ControllerClient(config, endpoint, cache), calendar);
    return finish(begin(predicate, null, new ReadResponse(9, new long[] {100}, 1)), 100).cursor();
  }

  private void hearOf(Job.Kind kind) {
    String tag = kind == Job.Kind.TAGGING ? "incident-7" : null;
    var spec = new JobSpec(kind, "j", "true", new Formula.Constant(true), tag, "ann", 0);
    var job = new JobRecord(1, spec, 9, new long[] {100}, new JobRecord.Done(10, 0, 0, false));
    cache.adopt(MetadataUpdate.of(cache.metadata().with(job).withVersion(2), 0));
  }

  private CompletableFuture<DryRun> resume(String predicate, String cursor) {
    return begin(predicate, cursor, new ReadResponse(10, new long[] {100}, 2));
  }

  private CompletableFuture<DryRun> begin(String predicate, String cursor, ReadResponse present) {
    CompletableFuture<DryRun> result = service.dryRun(predicate, cursor);
    loop.runFor(0);
    peers.reply(ReadFinalWatermark.class, _ -> true, present);
    loop.runFor(0);
    return result;
  }

  /** The shard reads only what the count has yet to read, and finds that many matches there. */
  private DryRun finish(CompletableFuture<DryRun> result, long matching) {
    MatchTally earlier = peers.waiting(CountMatches.class).getFirst().earlier();
    MatchTally tally =
        earlier.isComplete() ? earlier : new MatchTally(0, 100, 100, matching, 100 - matching, 0);
    peers.reply(CountMatches.class, _ -> true, new CountedMatches(tally, List.of()));
    loop.runFor(0);
    assertThat(result.resultNow().exact()).isTrue();
    return result.resultNow();
  }
}
