package io.ringstream.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Watches one client's socket, and closes it if the client wastes it. It sits in front of the HTTP
 * decoder, because nothing behind the decoder can see a head that is still unfinished.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final int IDLE_TICKS = 120;
  private static final int HEAD_TICKS = 10;
  private static final int REPLY_TICKS = 30;
  private static final int LINGER_TICKS = 2;

  /** A client may pipeline requests, but not without reading the replies. */
  private static final int MAX_UNWRITTEN_REPLIES = 64;

  private final Connections all;
  private final Channel channel;
  private @Nullable Exchange arriving;
  private int unwrittenReplies;
  private int ticksLeft = IDLE_TICKS;
  private long handshakeMillis;
  private boolean readWasUnderstood;
  private boolean closing;

  Connection(Connections all, Channel channel) {
    this.all = all;
    this.channel = channel;
  }

  EventLoop loop() {
    return channel.eventLoop();
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    readWasUnderstood = arriving != null || all.isShakingHands(this);
    context.fireChannelRead(bytes);
    if (!readWasUnderstood && isOpen() && all.markBulkyHead(this) && unwrittenReplies == 0) {
      allow(HEAD_TICKS);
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
  }

  /** The first request has waited for the handshake, and no later one has. */
  long takeHandshakeMillis() {
    long millis = handshakeMillis;
    handshakeMillis = 0;
    return millis;
  }

  /** Returns false if the request is not to be served. */
  boolean requestBegan(Exchange exchange) {
    if (closing || !isOpen() || unwrittenReplies == MAX_UNWRITTEN_REPLIES) {
      close();
      return false;
    }
    arriving = exchange;
    readWasUnderstood = true;
    unwrittenReplies++;
    all.markBusy(this);
    all.markArriving(this, "");
    if (exchange.hasLongHead()) {
      all.markBulkyHead(this);
    }
    return true;
  }

  void requestAdmitted(String token) {
    all.markArriving(this, token);
  }

  void requestEnded(Exchange exchange) {
    if (arriving == exchange) {
      arriving = null;
      all.unmarkBulkyHead(this);
      all.unmarkArriving(this);
      settle();
    }
  }

  void replyWritten() {
    unwrittenReplies--;
    settle();
  }

  void tick() {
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

  private void settle() {
    allow(unwrittenReplies > 0 ? REPLY_TICKS : IDLE_TICKS);
    if (arriving == null && unwrittenReplies == 0 && isOpen()) {
      all.markIdle(this);
    }
  }

  private void allow(int ticks) {
    if (!closing) {
      ticksLeft = ticks;
    }
  }
}
