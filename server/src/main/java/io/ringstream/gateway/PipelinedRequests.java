package io.ringstream.gateway;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.ringstream.gateway.request.AdmittedRequest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection's further requests until the reply before them has been written, and stops
 * reading meanwhile. Vert.x would queue them too, but without a bound and out of admission's sight.
 * Only the event loop uses it.
 */
final class PipelinedRequests extends ChannelInboundHandlerAdapter {
  private static final int MESSAGE_BYTES = 256;

  private final ClientConnection connection;
  private final Budget budget;
  private Queue<Object> waiting = new ArrayDeque<>(0);
  private long waitingBytes;
  private boolean awaitsReply;
  private boolean isLastRequestWhole;

  /**
   * Pieces of a body go straight to their exchange, since Vert.x would copy each. But once Vert.x
   * has been given one, which it may hold back, the rest must follow that one.
   */
  private boolean mayIntercept;

  private @Nullable ChannelHandlerContext place;

  /** What all connections together may hold. Beyond that, the one that holds the most is closed. */
  static final class Budget {
    private final long limitBytes;
    private final Set<PipelinedRequests> holders = new HashSet<>();
    private long heldBytes;

    Budget(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    private void charge(PipelinedRequests holder, long bytes) {
      holder.waitingBytes += bytes;
      heldBytes += bytes;
      if (holder.waitingBytes == 0) {
        holders.remove(holder);
      } else {
        holders.add(holder);
      }
      while (heldBytes > limitBytes) {
        PipelinedRequests largest = Collections.max(holders, comparingLong(it -> it.waitingBytes));
        largest.discard();
        largest.connection.close();
      }
    }
  }

  PipelinedRequests(ClientConnection connection, Budget budget) {
    this.connection = connection;
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    place = context;
    isLastRequestWhole = message instanceof LastHttpContent;
    if (!connection.isOpen()) {
      ReferenceCountUtil.release(message);
    } else if (waiting.isEmpty() && isDue(message)) {
      passOn(context, message);
    } else {
      Object kept = onHeap(message);
      waiting.add(kept);
      context.channel().config().setAutoRead(false);
      budget.charge(this, bytesOf(kept));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discard();
    context.fireChannelInactive();
  }

  boolean isLastRequestWhole() {
    return isLastRequestWhole;
  }

  void replyWritten() {
    awaitsReply = false;
    if (!waiting.isEmpty()) {
      connection.loop().execute(this::release);
    }
  }

  private void release() {
    ChannelHandlerContext context = requireNonNull(place);
    if (waiting.isEmpty() || !isDue(waiting.element())) {
      return;
    }
    // Before the messages, because Vert.x may stop the reading for one of them, and must prevail.
    context.channel().config().setAutoRead(true);
    while (!waiting.isEmpty() && isDue(waiting.element())) {
      Object message = waiting.remove();
      budget.charge(this, -bytesOf(message));
      passOn(context, message);
    }
    if (waiting.isEmpty()) {
      discard();
    } else {
      context.channel().config().setAutoRead(false);
    }
    context.fireChannelReadComplete();
  }

  private boolean isDue(Object message) {
    return !awaitsReply || !(message instanceof HttpRequest);
  }

  private void passOn(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest) {
      awaitsReply = true;
      mayIntercept = true;
      context.fireChannelRead(message);
    } else if (message instanceof HttpContent content) {
      passOnPiece(context, content);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void passOnPiece(ChannelHandlerContext context, HttpContent piece) {
    if (piece.decoderResult().isFailure()) {
      // Vert.x would close the connection without a reply.
      connection.bodyIsMalformed(piece.decoderResult().cause());
      piece.release();
    } else if (mayIntercept && connection.intercept(piece.content())) {
      piece.release();
      if (piece instanceof LastHttpContent) {
        context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
      }
    } else {
      mayIntercept = false;
      context.fireChannelRead(piece);
    }
  }

  /** A new queue, because an emptied one keeps its array. */
  private void discard() {
    waiting = new ArrayDeque<>(0);
    budget.heldBytes -= waitingBytes;
    budget.holders.remove(this);
    waitingBytes = 0;
  }

  /** One byte of a body would otherwise pin a whole read buffer. */
  private static Object onHeap(Object message) {
    if (!(message instanceof HttpContent content)
        || message instanceof HttpRequest
        || message == LastHttpContent.EMPTY_LAST_CONTENT) {
      return message;
    }
    ByteBuf bytes = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content.content()));
    HttpContent copy =
        content instanceof LastHttpContent
            ? new DefaultLastHttpContent(bytes)
            : new DefaultHttpContent(bytes);
    copy.setDecoderResult(content.decoderResult());
    content.release();
    return copy;
  }

  private static long bytesOf(Object message) {
    return MESSAGE_BYTES
        + switch (message) {
          case HttpRequest head ->
              MESSAGE_BYTES + AdmittedRequest.headBytes(head.uri(), head.headers());
          case HttpContent content -> content.content().readableBytes();
          default -> 0;
        };
  }
}
