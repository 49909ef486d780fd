package io.ringstream.platform.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a TCP connection that carries frames. What the socket cannot take yet waits on the
 * heap, so a stalled peer ties up little direct memory. Only the network's thread touches it.
 */
abstract class FramedConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);
  private static final int SLICE_BYTES = 128 * 1024;

  /** A peer that is refused calls again many times a second. */
  private static final RateLimiter COMPLAINTS = RateLimiter.create(0.1);

  private final Frame.Reader reader = new Frame.Reader();
  private final Deque<Unsent> unsent = new ArrayDeque<>();
  private long unsentBytes;
  private @Nullable Channel channel;
  private @Nullable String certificate;

  private record Unsent(long call, ByteBuf bytes) {}

  abstract void received(Frame frame);

  /** Some bytes arrived, if not yet a whole frame. */
  abstract void heard();

  abstract void closed();

  final void send(Frame frame) {
    ByteBuf bytes = Unpooled.wrappedBuffer(Integer.MAX_VALUE, frame.encode());
    unsent.add(new Unsent(frame.call(), bytes));
    unsentBytes += bytes.readableBytes();
    drain();
  }

  /** Drops that call's frame, if no byte of it has left yet, and returns whether it did. */
  final boolean withdraw(long call) {
    for (Iterator<Unsent> all = unsent.iterator(); all.hasNext(); ) {
      Unsent frame = all.next();
      if (frame.call() == call && frame.bytes().readerIndex() == 0) {
        all.remove();
        unsentBytes -= frame.bytes().readableBytes();
        return true;
      }
    }
    return false;
  }

  final long unsentBytes() {
    return unsentBytes;
  }

  /** The other side's, once a frame has come. It is empty without TLS. */
  final String certificate() {
    if (certificate == null) {
      certificate = TlsContexts.peerCertificate(requireNonNull(channel));
    }
    return certificate;
  }

  final void trust() {
    reader.allowLargeFrames();
  }

  final void close() {
    if (channel != null) {
      channel.close();
    } else {
      closed();
    }
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    drain();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    try {
      heard();
      ByteBuffer in = bytes.nioBuffer();
      for (Frame frame = reader.read(in);
          frame != null && context.channel().isActive();
          frame = reader.read(in)) {
        received(frame);
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    context.executor().execute(this::drain);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    unsent.clear();
    closed();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && COMPLAINTS.tryAcquire()) {
      LOG.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          reasonFor(cause));
    }
    context.close();
  }

  private static String reasonFor(Throwable failure) {
    if (failure.getCause() instanceof SSLException) {
      // Why a certificate was refused is said only by the innermost exception.
      return "TLS failed (%s): check both nodes' certificates and clocks."
          .formatted(Throwables.getRootCause(failure).getMessage());
    }
    return failure instanceof IllegalArgumentException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private void drain() {
    if (channel == null || !channel.isActive()) {
      return;
    }
    while (!unsent.isEmpty() && channel.isWritable()) {
      ByteBuf next = unsent.element().bytes();
      ByteBuf slice =
          next.readableBytes() > SLICE_BYTES
              ? next.readRetainedSlice(SLICE_BYTES)
              : unsent.remove().bytes();
      unsentBytes -= slice.readableBytes();
      channel.write(slice);
    }
    channel.flush();
  }
}
