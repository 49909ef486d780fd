package io.ringstream.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Batch;
import io.ringstream.model.BatchTimeline;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.Beat;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.shard.protocol.SaveMessages.SaveMany;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchRouterTest {
  /**
   * On another thread, a small last fragment could take a seat in a carpool and another batch's
   * reply.
   */
  @Test
  void theNextFragmentOfABatchIsSentFromTheLoopAndNotByWhoeverBringsTheReply(@TempDir Path folder) {
    var loop = new ManualEventLoop();
    var peers = new ManualRpc();
    MetadataCache metadataCache = TestMetadata.metadataCache(folder, TestMetadata.founding(1));
    var dispatch = router(peers, loop, metadataCache);
    var wholeFragment = new PackedChunk(new byte[400 << 10]);
    dispatch.save(
        new Batch(null, new ClientKey("token", "client"), List.of(wholeFragment, wholeFragment)));
    loop.runFor(0);

    peers.reply(Save.class, _ -> true, new Saved(0));
    assertThat(peers.waiting(Save.class)).isEmpty();

    loop.runFor(0);
    assertThat(peers.waiting(Save.class)).hasSize(1);
  }

  @Test
  void aLaterFragmentHasOnlyTheTimeThatIsLeft(@TempDir Path folder) {
    var loop = new ManualEventLoop();
    var peers = new ManualRpc();
    MetadataCache metadataCache = TestMetadata.metadataCache(folder, TestMetadata.founding(1));
    var dispatch = router(peers, loop, metadataCache);
    var wholeFragment = new PackedChunk(new byte[400 << 10]);
    dispatch.save(
        new Batch(null, new ClientKey("token", "client"), List.of(wholeFragment, wholeFragment)),
        3_000);
    loop.runFor(1_000);

    peers.reply(Save.class, first -> first.timeoutMillis() == 3_000, new Saved(0));
    loop.runFor(0);
    assertThat(peers.waiting(Save.class)).extracting(Save::timeoutMillis).containsExactly(2_000L);
  }

  @Test
  void deferrableBatchesLeaveInOneMessageAtTheEndOfThePeriod(@TempDir Path folder) {
    var loop = new ManualEventLoop();
    var peers = new ManualRpc();
    var router = router(peers, loop, TestMetadata.metadataCache(folder, TestMetadata.founding(1)));
    var batch =
        new Batch(
            new Batch.Origin("sensor", 0, 0),
            new ClientKey("token", "client"),
            List.of(new PackedChunk(new byte[100])),
            true,
            0,
            new BatchTimeline());
    long endMillis = (loop.nowMillis() / Beat.LONGEST_MILLIS + 1) * Beat.LONGEST_MILLIS;

    router.save(batch, 3_000);
    loop.runFor(endMillis - 1 - loop.nowMillis());
    router.save(batch, 3_000);
    loop.runFor(0);
    assertThat(peers.waiting(SaveMany.class)).isEmpty();

    loop.runFor(1);
    assertThat(peers.waiting(SaveMany.class))
        .extracting(all -> all.saves().size())
        .containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({
    // The core's fill, the batches' bytes, how many come a second, and the longest wait in ms.
    "0.9, 10000, 4, 0",
    "0.9, 10000, 100, 200",
    "0.6, 10000, 100, 100",
    "0.3, 10000, 100, 0",
    "0.3, 100, 100, 50",
    "0.9, 100000, 100, 0"
  })
  void batchesWaitOnlyIfTheyFindCompanyAndLongerAsTheCoreFills(
      double fill, int bytes, int perSecond, int longestMillis, @TempDir Path folder) {
    var loop = new ManualEventLoop();
    loop.setCoreFill(fill);
    var router =
        router(new ManualRpc(), loop, TestMetadata.metadataCache(folder, TestMetadata.founding(1)));
    var waits = new ArrayList<BatchTimeline>();

    for (int i = 0; i < 2 * perSecond; i++) {
      var batch =
          new Batch(null, new ClientKey("token", "c"), List.of(new PackedChunk(new byte[bytes])));
      router.save(batch);
      waits.add(batch.timeline());
      loop.runFor(1_000 / perSecond);
    }

    assertThat(waits.stream().mapToInt(it -> it.millis(BatchTimeline.Phase.BEAT)).max())
        .hasValue(longestMillis);
  }

  private static BatchRouter router(
      ManualRpc peers, ManualEventLoop loop, MetadataCache metadataCache) {
    return new BatchRouter(
        new LoopRpc(peers, loop),
        metadataCache,
        new SplittableRandom(1),
        () -> Instant.ofEpochMilli(loop.nowMillis()));
  }
}
