package io.ringstream.gateway;

import static io.netty.handler.codec.ByteToMessageDecoder.MERGE_CUMULATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tracks one client's connection, and closes it if the client is idle or too slow. It sits in front
 * of the HTTP decoder, because handlers behind the decoder cannot see an unfinished request head.
 */
final class ClientConnection extends ChannelDuplexHandler {
  private static final int IDLE_TICKS = 120;
  private static final int HEAD_TICKS = 10;
  private static final int REPLY_TICKS = 30;
  private static final int LINGER_TICKS = 2;

  /** Direct memory is too scarce for long lines that have not all arrived. */
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final ConnectionLimiter all;
  private final Channel channel;
  private final PipelinedRequests pipelined;
  private @Nullable String token;
  private ByteBuf undecoded = Unpooled.EMPTY_BUFFER;
  private @Nullable HttpExchange arriving;
  private @Nullable ChannelPromise unflushed;
  private int stalledFlushes;
  private int unwrittenReplies;
  private int ticksLeft = IDLE_TICKS;
  private long handshakeMillis;
  private int ticksSinceHandshake;
  private boolean hasReplied;
  private long repliedNanos;
  private boolean readWasUnderstood;
  private boolean closing;
  private boolean hasInputEnded;

  ClientConnection(ConnectionLimiter all, Channel channel) {
    this.all = all;
    this.channel = channel;
    this.pipelined = new PipelinedRequests(this, all.pipelinedBudget());
  }

  PipelinedRequests pipelined() {
    return pipelined;
  }

  EventLoop loop() {
    return channel.eventLoop();
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** False also if the client has closed only its sending half, which looks like hanging up. */
  boolean isSurelyWaiting() {
    return isOpen() && !hasInputEnded;
  }

  /** The end of the stream leaves the connection open only for the reply to a whole request. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
    } else if (unwrittenReplies > 0 && !closing && pipelined.isLastRequestWhole()) {
      hasInputEnded = true;
      all.markHalfClosed(this);
    } else {
      close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    readWasUnderstood = arriving != null || all.isShakingHands(this);
    context.fireChannelRead(bytes);
    if (!readWasUnderstood && isOpen() && all.markBulkyHead(this) && unwrittenReplies == 0) {
      allow(HEAD_TICKS);
    }
    if (!undecoded.isReadable()) {
      // Even a released buffer can keep its array, and nothing counts an idle connection's.
      undecoded = Unpooled.EMPTY_BUFFER;
    }
    BoundedRequestDecoder decoder = context.pipeline().get(BoundedRequestDecoder.class);
    all.noteRemnant(
        this, isOpen() && (undecoded.isReadable() || (decoder != null && decoder.isBulky())));
  }

  /**
   * Gathers the HTTP decoder's input, so as to see what it leaves unread. A slice has positions of
   * its own, which can still be asked for once the buffer has gone back to its pool.
   */
  ByteBuf gather(ByteBuf earlier, ByteBuf read) {
    undecoded = MERGE_CUMULATOR.cumulate(HEAP, earlier, read).slice();
    return undecoded;
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) {
    unflushed = written.unvoid();
    context.write(bytes, unflushed);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    ChannelPromise last = unflushed;
    unflushed = null;
    context.flush();
    if (last != null && !last.isDone()) {
      stalledFlushes++;
      last.addListener(_ -> flushEnded());
      all.noteStalled(this, true);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (arriving != null) {
      arriving.abandon();
    }
    context.fireChannelInactive();
  }

  void greetedAfter(Duration handshake) {
    handshakeMillis = handshake.toMillis();
    ticksSinceHandshake = 0;
  }

  /** Only the first request has waited for the handshake, and only if it follows at once. */
  long takeHandshakeMillis() {
    long millis = ticksSinceHandshake > 1 ? 0 : handshakeMillis;
    handshakeMillis = 0;
    return millis;
  }

  /** How long the client has left the connection unused since its last reply, if it had one. */
  long idleMillis() {
    return hasReplied && unwrittenReplies == 0 ? (System.nanoTime() - repliedNanos) / 1_000_000 : 0;
  }

  /** Returns false if the request is not to be served. */
  boolean requestBegan(HttpExchange exchange) {
    if (closing || !isOpen()) {
      close();
      return false;
    }
    arriving = exchange;
    readWasUnderstood = true;
    unwrittenReplies++;
    all.markBusy(this);
    token = null;
    if (exchange.hasLongHead()) {
      all.markBulkyHead(this);
    }
    return true;
  }

  void tokenShown(String name) {
    token = name;
    if (isOpen()) {
      all.markArriving(this, name);
    }
  }

  /** The head now counts against its token's memory, and no longer among those of strangers. */
  void headCharged() {
    all.unmarkBulkyHead(this);
    BoundedRequestDecoder decoder = channel.pipeline().get(BoundedRequestDecoder.class);
    if (decoder != null) {
      decoder.charged();
    }
  }

  void requestEnded(HttpExchange exchange) {
    if (arriving == exchange) {
      arriving = null;
      all.unmarkBulkyHead(this);
      if (token != null && isOpen()) {
        all.markWaiting(this, token);
      }
      settle();
    }
  }

  boolean intercept(ByteBuf bodyPiece) {
    return arriving != null && arriving.intercept(bodyPiece);
  }

  void bodyIsMalformed(Throwable fault) {
    if (arriving == null) {
      close();
    } else {
      arriving.refuseMalformed(fault);
    }
  }

  void replyWritten() {
    unwrittenReplies--;
    hasReplied = true;
    repliedNanos = System.nanoTime();
    pipelined.replyWritten();
    settle();
  }

  void tick() {
    ticksSinceHandshake++;
    if (arriving != null && !closing) {
      arriving.tick();
    } else if (--ticksLeft <= 0) {
      close();
    }
  }

  /** Ends the stream now, but reads on for a moment so that no reset overtakes the last reply. */
  void closeSoon() {
    allow(LINGER_TICKS);
    closing = true;
    if (isOpen() && channel instanceof DuplexChannel duplex) {
      duplex.shutdownOutput();
    }
  }

  /** Closes from the front of the pipeline, since Vert.x would first wait for unread replies. */
  void close() {
    ChannelHandlerContext front = channel.pipeline().context(this);
    if (front != null) {
      front.close();
    }
  }

  private void flushEnded() {
    if (--stalledFlushes == 0) {
      all.noteStalled(this, false);
    }
  }

  private void settle() {
    allow(unwrittenReplies > 0 ? REPLY_TICKS : IDLE_TICKS);
    if (hasInputEnded && unwrittenReplies == 0) {
      close();
    } else if (arriving == null && unwrittenReplies == 0 && isOpen()) {
      all.markIdle(this);
    }
  }

  private void allow(int ticks) {
    if (!closing) {
      ticksLeft = ticks;
    }
  }
}
