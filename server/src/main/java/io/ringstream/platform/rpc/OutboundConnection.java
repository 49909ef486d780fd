package io.ringstream.platform.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.platform.codec.CborCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The calling end of a connection. While calls wait, the other side must show signs of life; if it
 * falls silent, they all fail together, long before their own time limits.
 */
final class OutboundConnection extends FramedConnection {
  static final long TICK_MILLIS = 250;

  /** The failure of calls whose connection ended although the other side had not fallen silent. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  static final RpcException BROKEN = RpcException.unknown("the connection was lost");

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  static final RpcException SILENT = RpcException.unknown("the connection fell silent");

  // Counted in ticks rather than by the clock, so that our own pause is not held against the peer.
  private static final int PING_AFTER_TICKS = 2;
  private static final int GIVE_UP_AFTER_TICKS = 10;

  /**
   * More than the windows of two rings, since a ring message that is refused costs a new ring
   * epoch.
   */
  private static final long MAX_UNSENT_BYTES = 96 << 20;

  private final HandshakeState hello;
  private final BiConsumer<Long, String> onHello;
  private final Runnable onClosed;
  private final Map<Long, Call> calls = new HashMap<>();
  private final List<Frame> beforeHello = new ArrayList<>();
  private boolean greeted;
  private boolean open = true;
  private long lastCall;
  private int silentTicks;

  private record Call(CompletableFuture<EncodedMessage> reply, long deadlineNanos) {}

  OutboundConnection(HandshakeState hello, BiConsumer<Long, String> onHello, Runnable onClosed) {
    this.onHello = onHello;
    this.hello = hello;
    this.onClosed = onClosed;
    send(hello.hello());
  }

  CompletableFuture<EncodedMessage> call(RequestEnvelope envelope) {
    if (unsentBytes() > MAX_UNSENT_BYTES) {
      return failedFuture(RpcException.declined("the connection is congested"));
    }
    var reply = new CompletableFuture<EncodedMessage>();
    calls.put(
        ++lastCall,
        new Call(
            reply, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(envelope.timeoutMillis())));
    var frame = new Frame(Frame.Kind.REQUEST, lastCall, envelope.name(), envelope.body());
    hello.announceIfChanged(this::send);
    if (greeted) {
      send(frame);
    } else {
      beforeHello.add(frame);
    }
    return reply;
  }

  boolean isOpen() {
    return open;
  }

  void tick() {
    long now = System.nanoTime();
    List<Long> late =
        calls.keySet().stream()
            .filter(call -> now - requireNonNull(calls.get(call)).deadlineNanos() > 0)
            .toList();
    silentTicks = calls.isEmpty() && silentTicks < PING_AFTER_TICKS ? 0 : silentTicks + 1;
    for (long call : late) {
      cancel(call);
      requireNonNull(calls.remove(call))
          .reply()
          .completeExceptionally(RpcException.unknown("no reply in time"));
    }
    if (silentTicks >= GIVE_UP_AFTER_TICKS) {
      close();
    } else if (silentTicks >= PING_AFTER_TICKS && greeted) {
      send(Frame.PING);
    }
  }

  /**
   * On a slow line, frames that nobody waits for would fill both heaps and make all others late.
   */
  private void cancel(long call) {
    if (!beforeHello.removeIf(frame -> frame.call() == call) && !withdraw(call)) {
      send(new Frame(Frame.Kind.CANCEL, call, "", new byte[0]));
    }
  }

  @Override
  void heard() {
    silentTicks = 0;
  }

  @Override
  void received(Frame frame) {
    boolean isHello = !greeted || frame.kind() == Frame.Kind.HELLO;
    if (isHello) {
      hello.accept(frame);
      onHello.accept(hello.peerId(), certificate());
    }
    hello.requireCompatible();
    if (isHello) {
      greeted = true;
      trust();
      beforeHello.forEach(this::send);
      beforeHello.clear();
      return;
    }
    Call call = calls.get(frame.call());
    if (call == null) {
      return;
    }
    if (frame.kind() == Frame.Kind.REPLY) {
      call.reply().complete(frame.message());
    } else {
      call.reply()
          .completeExceptionally(CborCodec.decode(frame.body(), ErrorResponse.class).toException());
    }
    calls.remove(frame.call());
  }

  @Override
  void closed() {
    if (!open) {
      return;
    }
    open = false;
    onClosed.run();
    RpcException lost = silentTicks < GIVE_UP_AFTER_TICKS ? BROKEN : SILENT;
    RpcException failure =
        greeted ? lost : RpcException.declined("node " + hello.to() + " is out of reach");
    List<Call> waiting = List.copyOf(calls.values());
    calls.clear();
    waiting.forEach(call -> call.reply().completeExceptionally(failure));
  }
}
