package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.ReplySize;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one task's input from the nodes that hold it. Several sources take turns, a block each, so
 * that their round trips overlap, and yet the order does not depend on timing. A source that fails
 * is asked again without end, since the controller finds or makes another copy.
 */
final class BlockFetcher {
  private static final int WINDOW_SOURCES = 32;

  /** The others in the window get one short reply each, which in a small step is all they have. */
  private static final int NEAR_SOURCES = 8;

  private static final int SHORT_REPLIES_PER_REPLY = 8;
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 100;

  private final LoopRpc endpoint;
  private final int receiver;
  private final ReplySize replySize;
  private final Runnable onArrival;
  private final List<Pull> pulls;

  /** The sources that are being read. The first has the next block. */
  private final Deque<Pull> turns = new ArrayDeque<>();

  private int admitted;
  private boolean closed;

  /** Whole records of one channel. */
  record InputBlock(Channel channel, byte[] bytes) {}

  /** The reading of one source. */
  private static final class Pull {
    final Deque<byte[]> buffered = new ArrayDeque<>();
    BlockSource source;
    @Nullable ReadBlocks inFlight;
    long bufferedBytes;
    int received;
    boolean hasMore = true;
    boolean hasFailed;

    Pull(BlockSource source) {
      this.source = source;
    }
  }

  BlockFetcher(LoopRpc endpoint, RunTask task, ReplySize replySize, Runnable onArrival) {
    this.endpoint = endpoint;
    this.receiver = task.step().gathers() ? ReadBlocks.ALL : task.id().task();
    this.onArrival = onArrival;
    this.pulls = task.sources().stream().map(Pull::new).toList();
    this.replySize = replySize;
  }

  /** The same sources, some of which may have moved to other nodes. */
  void relocate(List<BlockSource> sources) {
    for (int i = 0; i < pulls.size(); i++) {
      Pull pull = pulls.get(i);
      if (!pull.source.equals(sources.get(i))) {
        pull.source = sources.get(i);
        pull.inFlight = null;
        pull.hasFailed = false;
      }
    }
    requestMore();
  }

  /** The next block, or null if it has yet to arrive or the input has ended. */
  @Nullable InputBlock poll() {
    admitSources();
    while (!turns.isEmpty() && !turns.element().hasMore && turns.element().buffered.isEmpty()) {
      turns.remove();
      admitSources();
    }
    requestMore();
    if (turns.isEmpty() || turns.element().buffered.isEmpty()) {
      return null;
    }
    Pull pull = turns.remove();
    turns.add(pull);
    byte[] bytes = pull.buffered.remove();
    pull.bufferedBytes -= bytes.length;
    return new InputBlock(pull.source.channel(), bytes);
  }

  boolean hasEnded() {
    return turns.isEmpty() && admitted == pulls.size();
  }

  /** Whether the last request for the next block has failed. */
  boolean isStalled() {
    return !turns.isEmpty() && turns.element().hasFailed;
  }

  void close() {
    closed = true;
  }

  /** One channel is read to its end before the next begins. */
  private void admitSources() {
    while (admitted < pulls.size()
        && turns.size() < NEAR_SOURCES
        && (turns.isEmpty()
            || turns.element().source.channel() == pulls.get(admitted).source.channel())) {
      turns.add(pulls.get(admitted++));
    }
  }

  private void requestMore() {
    turns.forEach(pull -> requestIfShort(pull, replySize.bytes()));
    pulls
        .subList(admitted, Math.min(pulls.size(), admitted + WINDOW_SOURCES - turns.size()))
        .forEach(pull -> requestIfShort(pull, replySize.bytes() / SHORT_REPLIES_PER_REPLY));
  }

  private void requestIfShort(Pull pull, int bytes) {
    if (!closed && pull.hasMore && pull.inFlight == null && pull.bufferedBytes < bytes) {
      request(pull, bytes);
    }
  }

  private void request(Pull pull, int bytes) {
    var request = new ReadBlocks(pull.source, receiver, pull.received, bytes);
    EventLoop loop = endpoint.loop();
    long askedMillis = loop.nowMillis();
    pull.inFlight = request;
    loop.when(
        endpoint.peers().call(pull.source.node(), request, TIMEOUT_MILLIS),
        reply -> {
          replySize.replied(loop.nowMillis() - askedMillis);
          if (request.equals(pull.inFlight)) {
            received(pull, reply);
          }
        },
        _ -> {
          replySize.failed(loop.nowMillis() - askedMillis);
          loop.after(RETRY_MILLIS, () -> failed(pull, request));
        });
  }

  private void received(Pull pull, ReadBlocks.Blocks reply) {
    pull.inFlight = null;
    pull.hasFailed = false;
    pull.hasMore = reply.hasMore();
    pull.received += reply.blocks().size();
    for (byte[] block : reply.blocks()) {
      pull.buffered.add(block);
      pull.bufferedBytes += block.length;
    }
    requestMore();
    onArrival.run();
  }

  private void failed(Pull pull, ReadBlocks request) {
    if (request.equals(pull.inFlight)) {
      pull.inFlight = null;
      pull.hasFailed = true;
      requestMore();
      onArrival.run();
    }
  }
}
