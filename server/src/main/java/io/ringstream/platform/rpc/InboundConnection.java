package io.ringstream.platform.rpc;

import io.ringstream.platform.codec.CborCodec;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** The serving end of a connection. */
final class InboundConnection extends FramedConnection {
  private static final int HELLO_TICKS = 40;
  private static final long PONG_EVERY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * OutboundConnection.TICK_MILLIS);

  private final HandshakeState hello;
  private final Executor network;

  /** Serves a request, given its caller's certificate. */
  private final BiFunction<Frame, String, CompletableFuture<?>> handler;

  private final Set<Long> serving = new HashSet<>();
  private boolean hasUnansweredBytes;
  private long unansweredSinceNanos;
  private int ticksUngreeted;
  private boolean greeted;
  private boolean open = true;

  InboundConnection(
      HandshakeState hello,
      Executor network,
      BiFunction<Frame, String, CompletableFuture<?>> handler) {
    this.hello = hello;
    this.network = network;
    this.handler = handler;
  }

  boolean isUnidentified() {
    return open && !greeted;
  }

  /** Called once a tick, until the peer has sent its handshake. */
  void closeIfOverdue() {
    if (++ticksUngreeted > HELLO_TICKS) {
      close();
    }
  }

  /**
   * On a slow line a ping may be stuck behind a long request, so bytes that go on arriving earn a
   * pong too. The first do not, since their reply usually follows at once.
   */
  @Override
  void heard() {
    if (!hasUnansweredBytes) {
      hasUnansweredBytes = true;
      unansweredSinceNanos = System.nanoTime();
    } else if (greeted && System.nanoTime() - unansweredSinceNanos > PONG_EVERY_NANOS) {
      reply(Frame.PONG);
    }
  }

  @Override
  void received(Frame frame) {
    if (!greeted) {
      hello.accept(frame);
      greeted = true;
      trust();
      // A caller of another cluster gets this too, so that it can tell its operator.
      send(hello.hello());
    } else if (frame.kind() == Frame.Kind.HELLO) {
      hello.accept(frame);
    } else if (frame.kind() == Frame.Kind.PING) {
      reply(Frame.PONG);
    } else if (frame.kind() == Frame.Kind.REQUEST) {
      hello.requireCompatible();
      long call = frame.call();
      serving.add(call);
      handler
          .apply(frame, certificate())
          .thenApply(reply -> new Frame(Frame.Kind.REPLY, call, "", encodeIfItFits(reply)))
          .exceptionally(
              failure ->
                  new Frame(
                      Frame.Kind.FAILURE, call, "", CborCodec.encode(ErrorResponse.of(failure))))
          .thenAcceptAsync(this::replyUnlessCancelled, network);
    } else if (frame.kind() == Frame.Kind.CANCEL && !serving.remove(frame.call())) {
      withdraw(frame.call());
    }
  }

  @Override
  void closed() {
    open = false;
  }

  /**
   * The caller would close the connection on a larger reply, and so fail all its other calls too.
   */
  private static EncodedMessage encodeIfItFits(Object reply) {
    EncodedMessage message = EncodedMessage.encode(reply);
    if (message.bytes() + Frame.HEADER_BYTES * message.loads().size() > Frame.MAX_BODY_BYTES) {
      throw RpcException.unknown("the reply is too large for one message");
    }
    return message;
  }

  private void replyUnlessCancelled(Frame frame) {
    if (serving.remove(frame.call())) {
      reply(frame);
    }
  }

  private void reply(Frame frame) {
    if (open) {
      hasUnansweredBytes = false;
      hello.announceIfChanged(this::send);
      send(frame);
    }
  }
}
