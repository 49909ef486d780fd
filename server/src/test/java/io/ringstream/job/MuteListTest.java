package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReadWatermark;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MuteListTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();

  @Test
  void aNodeThatIsBehindListsAnOlderMuteThatTheControllersListLeavesOut(@TempDir Path data) {
    MetadataCache cache = TestMetadata.metadataCache(data, TestMetadata.founding(1));
    var endpoint = new LoopRpc(peers, loop);
    var controller =
        new ControllerClient(
            Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO),
            endpoint,
            cache);
    var calendar = new ClusterClock(InstantSource.fixed(Instant.EPOCH), () -> 0);

    CompletableFuture<List<Job>> listed =
        new JobService(endpoint, loop, cache, controller, calendar).list(Job.Kind.MUTE);
    loop.runFor(0);
    peers.reply(GetJobs.class, _ -> true, new Jobs(List.of(mute(2)), 0, Map.of(), List.of()));
    loop.runFor(0);
    assertThat(listed).as("a list from this node's old metadata").isNotDone();

    peers.reply(ReadWatermark.class, _ -> true, new ReadResponse(10, new long[] {100}, 2));
    loop.runFor(0);
    cache.adopt(MetadataUpdate.of(cache.metadata().with(mute(1)).with(mute(2)).withVersion(2), 0));
    loop.runFor(100);

    assertThat(listed.resultNow()).map(Job::id).containsExactly("m1", "m2");
  }

  private static JobRecord mute(int number) {
    var spec =
        new JobSpec(
            Job.Kind.MUTE, "m" + number, "true", new Formula.Constant(true), null, "ann", 0);
    return new JobRecord(number, spec, 9, new long[] {100}, new JobRecord.Done(10, 0, 0, false));
  }
}
