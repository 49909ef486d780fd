package io.ringstream.net;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** The serving end of a connection. */
final class Inbound extends Connection {
  private static final int HELLO_TICKS = 40;
  private static final long PONG_EVERY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * Outbound.TICK_MILLIS);

  private final Hello hello;
  private final Executor network;
  private final BiFunction<String, Message, CompletableFuture<?>> handler;
  private long lastSentNanos = System.nanoTime();
  private int ticksUngreeted;
  private boolean greeted;
  private boolean open = true;

  Inbound(
      Hello hello, Executor network, BiFunction<String, Message, CompletableFuture<?>> handler) {
    this.hello = hello;
    this.network = network;
    this.handler = handler;
  }

  boolean isStranger() {
    return open && !greeted;
  }

  /** Called once a tick, until it has said hello. */
  void closeIfOverdue() {
    if (++ticksUngreeted > HELLO_TICKS) {
      close();
    }
  }

  /** On a slow line a ping may be stuck behind a long request, so any progress earns a pong. */
  @Override
  void heard() {
    if (greeted && System.nanoTime() - lastSentNanos > PONG_EVERY_NANOS) {
      reply(Frame.PONG);
    }
  }

  @Override
  void received(Frame frame) {
    if (!greeted) {
      hello.require(frame);
      greeted = true;
      trust();
      reply(hello.frame());
    } else if (frame.kind() == Frame.Kind.REQUEST) {
      long call = frame.call();
      handler
          .apply(frame.name(), frame.message())
          .thenApply(reply -> new Frame(Frame.Kind.REPLY, call, "", encodeIfItFits(reply)))
          .exceptionally(
              failure -> new Frame(Frame.Kind.FAILURE, call, "", Wire.encode(Failure.of(failure))))
          .thenAcceptAsync(this::reply, network);
    }
  }

  @Override
  void closed() {
    open = false;
  }

  /** The caller would hang up on a larger one, and so fail all its other calls too. */
  private static Message encodeIfItFits(Object reply) {
    Message message = Message.encode(reply);
    if (message.bytes() + Frame.HEADER_BYTES * message.loads().size() > Frame.MAX_BODY_BYTES) {
      throw PeerFailure.unknown("the reply is too large for one message");
    }
    return message;
  }

  private void reply(Frame frame) {
    if (open) {
      lastSentNanos = System.nanoTime();
      send(frame);
    }
  }
}
