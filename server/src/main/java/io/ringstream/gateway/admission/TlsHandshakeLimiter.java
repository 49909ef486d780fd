package io.ringstream.gateway.admission;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules TLS handshakes newest first (LIFO), in at most half of the event loop's time. In order
 * of arrival, a node that had fallen behind would serve only clients that had already timed out,
 * and would never catch up. Only the event loop uses it.
 */
public final class TlsHandshakeLimiter {
  private static final int MAX_HELLO_BYTES = 16 << 10;

  /** Each of these holds a whole read more, which may have 64 KiB. */
  private static final int MAX_PAUSED = 128;

  /**
   * Long enough for the loop to poll its sockets, and so to learn which clients have disconnected.
   */
  private static final long MIN_REST_NANOS = 1_000_000;

  /** A busy loop comes round only a few times a second, so one handshake a round would not do. */
  static final long TURN_NANOS = 20_000_000;

  static final int CROWD = 8;

  private final LongSupplier nanoTime;
  private final Runnable onCrowd;
  private final SequencedSet<Handshake> waiting = new LinkedHashSet<>();
  private int paused;
  private boolean resting;

  public TlsHandshakeLimiter(LongSupplier nanoTime, Runnable onCrowd) {
    this.nanoTime = nanoTime;
    this.onCrowd = onCrowd;
  }

  /** Returns the handler for one connection, which goes in front of its TLS handler. */
  public ChannelHandler newHandler() {
    return new Handshake();
  }

  private void rest(EventExecutor loop, long nanos) {
    resting = true;
    loop.schedule(() -> admitNewest(loop), Math.max(MIN_REST_NANOS, nanos), TimeUnit.NANOSECONDS);
  }

  private void admitNewest(EventExecutor loop) {
    resting = false;
    if (!waiting.isEmpty()) {
      long startNanos = nanoTime.getAsLong();
      long spentNanos;
      do {
        waiting.removeLast().passOn();
        spentNanos = nanoTime.getAsLong() - startNanos;
      } while (!waiting.isEmpty() && spentNanos < TURN_NANOS);
      rest(loop, spentNanos);
    }
  }

  /**
   * Holds a client's first bytes, on the heap, until its turn. So it does with each later part of a
   * handshake record, because a client may split its hello, or be asked for a second. A request can
   * follow the last part at once, and then waits in its socket.
   */
  private final class Handshake extends ChannelDuplexHandler {
    private final TlsRecordScanner records = new TlsRecordScanner();
    private ByteBuf bytes = Unpooled.buffer(0);
    private @Nullable ChannelHandlerContext place;
    private boolean hasHadTurn;
    private boolean isPaused;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var read = (ByteBuf) message;
      if (!records.hasHandshake(read) && place != null && !bytes.isReadable()) {
        context.fireChannelRead(read);
        return;
      }
      bytes.writeBytes(read);
      read.release();
      place = context;
      waiting.add(this);
      if (waiting.size() >= CROWD) {
        onCrowd.run();
      }
      if (bytes.readableBytes() > MAX_HELLO_BYTES && !tryPause(context)) {
        context.close();
      } else if (!resting) {
        rest(context.executor(), 0);
      }
    }

    /** The TLS handler asks for more by itself while its handshake is unfinished. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (!isPaused) {
        context.read();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      waiting.remove(this);
      paused -= isPaused ? 1 : 0;
      isPaused = false;
      context.fireChannelInactive();
    }

    void passOn() {
      ChannelHandlerContext context = requireNonNull(place);
      ByteBuf held = bytes;
      bytes = Unpooled.buffer(0);
      hasHadTurn = true;
      if (isPaused) {
        isPaused = false;
        paused--;
        context.channel().config().setAutoRead(true);
      }
      context.fireChannelRead(held).fireChannelReadComplete();
    }

    private boolean tryPause(ChannelHandlerContext context) {
      if (!hasHadTurn || isPaused || paused == MAX_PAUSED) {
        return false;
      }
      isPaused = true;
      paused++;
      context.channel().config().setAutoRead(false);
      return true;
    }
  }
}
