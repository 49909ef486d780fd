package io.ringstream.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.ReplySize;
import io.ringstream.platform.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Task 0 of a large cluster reads its input. Each source's node and task have one number. */
class BlockFetcherTest {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int SHORT_REPLY_BYTES = 64 << 10;
  private static final int LONGEST_REPLY_BYTES = 1 << 20;
  private static final int SOURCES = 128;

  /** So slow that replies stay short. */
  private static final long REPLY_MILLIS = 40;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc rpc = new ManualRpc();
  private final List<Integer> taken = new ArrayList<>();
  private long deliveredBytes;

  @Test
  void aSmallStepAsksAllOtherSourcesWhileTheFirstIsLate() {
    BlockFetcher fetcher = fetcher(IntStream.range(0, SOURCES));
    replyExceptForSourceZero(fetcher, 1);

    assertThat(deliveredBytes).isEqualTo((SOURCES - 1L) * BLOCK_BYTES);
    assertThat(taken).isEmpty();

    reply(waiting().getFirst(), 1);
    take(fetcher);

    assertThat(taken).hasSize(SOURCES).isSorted();
    assertThat(fetcher.hasEnded()).isTrue();
  }

  @Test
  void aLargeStepReadsAheadOfALateSourceButOnlySoFar() {
    replyExceptForSourceZero(fetcher(IntStream.range(0, 8 * SOURCES)), 10_000);

    assertThat(deliveredBytes).isBetween(7L * LONGEST_REPLY_BYTES, 11L * LONGEST_REPLY_BYTES);
  }

  @Test
  void onlyWhatAPartitionLeftForItselfComesInLongerReplies() {
    take(fetcher(IntStream.of(0)));
    take(fetcher(IntStream.of(1)));

    assertThat(waiting())
        .extracting(ReadBlocks::maxBytes)
        .containsExactly(8 * SHORT_REPLY_BYTES, SHORT_REPLY_BYTES);
  }

  @Test
  void theOrderOfBlocksDependsOnNeitherDelaysNorFailures() {
    List<Integer> first = readAllAtRandom(new Random(0));

    assertThat(first).hasSize(IntStream.range(0, SOURCES).map(it -> it % 11).sum());
    assertThat(first).doesNotHaveDuplicates();
    for (int seed = 1; seed < 20; seed++) {
      assertThat(readAllAtRandom(new Random(seed))).isEqualTo(first);
    }
  }

  private List<Integer> readAllAtRandom(Random random) {
    taken.clear();
    BlockFetcher fetcher = fetcher(IntStream.range(0, SOURCES));
    for (take(fetcher); !fetcher.hasEnded(); take(fetcher)) {
      assertThat(waiting()).hasSizeBetween(1, 40);
      if (random.nextInt(10) == 0) {
        rpc.fail(ReadBlocks.class, RpcException.declined("not now"));
        loop.runFor(100);
      } else {
        ReadBlocks request = waiting().get(random.nextInt(waiting().size()));
        reply(request, request.source().node() % 11);
      }
    }
    return List.copyOf(taken);
  }

  private void replyExceptForSourceZero(BlockFetcher fetcher, int blocksEach) {
    for (take(fetcher); waiting().size() > 1; take(fetcher)) {
      assertThat(waiting().stream().mapToInt(ReadBlocks::maxBytes).sum())
          .as("the bytes that are asked for")
          .isLessThanOrEqualTo(12 * SHORT_REPLY_BYTES);
      loop.runFor(REPLY_MILLIS);
      waiting().stream()
          .filter(request -> request.source().node() != 0)
          .forEach(request -> reply(request, blocksEach));
    }
  }

  private BlockFetcher fetcher(IntStream senders) {
    List<BlockSource> sources =
        senders
            .mapToObj(it -> new BlockSource(it, new TaskId(2, 0, it, 0), 0, Channel.EDGES))
            .toList();
    var spec = new BuildSpec(List.of(1L), SOURCES, 1 << 30);
    var task = new RunTask(new TaskId(2, 1, 0, 0), spec, BuildStep.FIRST, sources, null, 0, null);
    var size = new ReplySize(spec.memoryBytes(), ReplySize.SLOW_MILLIS, () -> true);
    size.replied(0);
    size.replied(REPLY_MILLIS);
    return new BlockFetcher(new LoopRpc(rpc, loop), task, size, () -> {});
  }

  private List<ReadBlocks> waiting() {
    return rpc.waiting(ReadBlocks.class);
  }

  private void reply(ReadBlocks request, int blocksInAll) {
    int end = Math.min(blocksInAll, request.skip() + Math.ceilDiv(request.maxBytes(), BLOCK_BYTES));
    int firstOfSource = request.source().node() * 100_000;
    List<byte[]> blocks =
        IntStream.range(request.skip(), end)
            .mapToObj(it -> ByteBuffer.allocate(BLOCK_BYTES).putInt(firstOfSource + it).array())
            .toList();
    deliveredBytes += (long) BLOCK_BYTES * blocks.size();
    rpc.reply(ReadBlocks.class, request::equals, new ReadBlocks.Blocks(blocks, end < blocksInAll));
  }

  private void take(BlockFetcher fetcher) {
    loop.runFor(0);
    for (var block = fetcher.poll(); block != null; block = fetcher.poll()) {
      taken.add(ByteBuffer.wrap(block.bytes()).getInt());
    }
  }
}
