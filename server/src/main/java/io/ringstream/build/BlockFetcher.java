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
 *
 * <p>The bytes in flight are few, since a round's letters wait behind them. Bytes that have arrived
 * delay nobody, so the other sources are read ahead while one is late. See
 * journal/reading-ahead-in-a-shuffle.md.
 */
final class BlockFetcher {
  /** So many take turns. Later ones get one short reply each, which in a small step is all. */
  private static final int NEAR_SOURCES = 8;

  private static final int SHORT_REPLIES_PER_REPLY = 8;

  /** No later source is asked while this many requests have had no reply. */
  private static final int MAX_REQUESTS = 32;

  /**
   * Nor while the later sources' blocks take as much memory as this many of the longest replies.
   */
  private static final long REPLIES_AHEAD = 2;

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

  /** The first source that has been neither admitted nor asked. */
  private int unasked;

  private int requests;
  private long bytesAhead;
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
    boolean isAdmitted;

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
    admitSources();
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
      Pull pull = pulls.get(admitted++);
      pull.isAdmitted = true;
      bytesAhead -= pull.bufferedBytes;
      turns.add(pull);
      unasked = Math.max(unasked, admitted);
    }
  }

  private void requestMore() {
    if (closed) {
      return;
    }
    for (Pull pull : turns) {
      if (pull.hasMore && pull.inFlight == null && pull.bufferedBytes < replySize.maxBytes()) {
        request(pull, isAlone(pull) ? replySize.bytesInPlaceOf(NEAR_SOURCES) : replySize.bytes());
      }
    }
    while (unasked < pulls.size()
        && requests < MAX_REQUESTS
        && bytesAhead < REPLIES_AHEAD * replySize.maxBytes()) {
      request(pulls.get(unasked++), replySize.bytes() / SHORT_REPLIES_PER_REPLY);
    }
  }

  /** What a partition left for itself, such as all its names, has one source and one reader. */
  private boolean isAlone(Pull pull) {
    return turns.size() == 1 && pull.source.sender().task() == receiver;
  }

  private void request(Pull pull, int bytes) {
    var request = new ReadBlocks(pull.source, receiver, pull.received, bytes);
    EventLoop loop = endpoint.loop();
    long askedMillis = loop.nowMillis();
    pull.inFlight = request;
    requests++;
    loop.when(
        endpoint.peers().call(pull.source.node(), request, TIMEOUT_MILLIS),
        reply -> {
          requests--;
          replySize.replied(loop.nowMillis() - askedMillis);
          if (request.equals(pull.inFlight)) {
            received(pull, reply);
          }
        },
        _ -> {
          requests--;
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
      bytesAhead += pull.isAdmitted ? 0 : block.length;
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
