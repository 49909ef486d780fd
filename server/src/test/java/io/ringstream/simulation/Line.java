package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One connection. What is sent arrives in order or not at all, unless it makes a relay; a partition
 * holds it up rather than losing it; and a request may still arrive long after its caller has given
 * up on the connection.
 */
final class Line {
  private static final long TICK_MILLIS = 250;
  private static final int GIVE_UP_AFTER_TICKS = 10;
  private static final long RESEND_MICROS = 200 * MILLI;

  private final World world;
  private final Network network;
  private final Port near;
  private final int node;
  private final Runnable onClosed;
  private final List<Call> calls = new ArrayList<>();
  private final Pipe out;
  private final Pipe back;
  private Port listener;
  private Port far;
  private int silentTicks;
  private boolean ticking;
  private boolean closed;

  /** {@code relayMicros} is how long a third node holds it, and 0 if it goes straight. */
  record Call(
      Class<?> type,
      byte[] body,
      long deadlineMicros,
      long relayMicros,
      CompletableFuture<byte[]> reply) {}

  Line(World world, Network network, Port near, int node, Runnable onClosed) {
    this.world = world;
    this.network = network;
    this.near = near;
    this.node = node;
    this.onClosed = onClosed;
    this.out = new Pipe(near.self(), node);
    this.back = new Pipe(node, near.self());
    out.put(this::greet);
  }

  boolean leadsTo(Port port) {
    return listener == port;
  }

  void send(Call call) {
    calls.add(call);
    if (far != null) {
      transmit(call);
    }
    if (!ticking) {
      ticking = true;
      near.loop().after(TICK_MILLIS, this::tick);
    }
  }

  /** The caller learns that the connection is gone. */
  void reset() {
    back.put(() -> near.loop().execute(this::close));
  }

  private void greet() {
    listener = network.port(node);
    if (listener == null) {
      reset();
    } else {
      listener.loop().execute(() -> back.put(() -> near.loop().execute(this::greeted)));
    }
  }

  private void greeted() {
    if (!closed) {
      far = listener;
      calls.forEach(this::transmit);
    }
  }

  private void transmit(Call call) {
    out.put(
        () -> {
          if (far.life().isDead()) {
            reset();
          } else if (call.relayMicros() > 0) {
            world.after(
                call.relayMicros(),
                () -> Optional.ofNullable(network.port(node)).ifPresent(port -> serve(port, call)));
          } else {
            serve(far, call);
          }
        });
  }

  private void serve(Port port, Call call) {
    port.loop()
        .execute(
            () ->
                port.handle(call)
                    .whenComplete(
                        (body, failure) ->
                            back.put(
                                () -> near.loop().execute(() -> replied(call, body, failure)))));
  }

  private void replied(Call call, byte[] body, Throwable failure) {
    calls.remove(call);
    if (failure == null) {
      call.reply().complete(body);
    } else {
      call.reply().completeExceptionally(RpcException.cause(failure));
    }
  }

  private void tick() {

    boolean answers =
        listener != null && listener.life().isAwake() && network.joins(near.self(), node);
    silentTicks = answers ? 0 : silentTicks + 1;
    for (Call call : List.copyOf(calls)) {
      if (world.nowMicros() > call.deadlineMicros()) {
        replied(call, null, RpcException.unknown("no reply in time"));
      }
    }
    if (silentTicks >= GIVE_UP_AFTER_TICKS) {
      close();
    }
    ticking = !closed && (silentTicks > 0 || !calls.isEmpty());
    if (ticking) {
      near.loop().after(TICK_MILLIS, this::tick);
    }
  }

  private void close() {
    if (closed) {
      return;
    }
    closed = true;
    onClosed.run();
    if (world.chance(0.5)) {
      out.loseTail();
    }
    RpcException failure =
        far == null
            ? RpcException.declined("node " + node + " is out of reach")
            : RpcException.unknown("the connection was lost");
    List.copyOf(calls).forEach(call -> replied(call, null, failure));
  }

  /** One direction. */
  private final class Pipe {
    private final int from;
    private final int to;
    private final Deque<Packet> packets = new ArrayDeque<>();
    private boolean pumping;

    private record Packet(long dueMicros, Runnable arrival) {}

    Pipe(int from, int to) {
      this.from = from;
      this.to = to;
    }

    void put(Runnable arrival) {
      packets.add(
          new Packet(
              world.nowMicros() + network.delayMicros() + network.slownessMicros(from), arrival));
      if (!pumping) {
        pumping = true;
        pump();
      }
    }

    void loseTail() {
      for (int lost = world.between(0, packets.size()); lost > 0; lost--) {
        packets.removeLast();
      }
    }

    private void pump() {
      while (!packets.isEmpty() && packets.element().dueMicros() <= world.nowMicros()) {
        if (!network.carries(from, to)) {
          world.after(world.around(RESEND_MICROS), this::pump);
          return;
        }
        packets.remove().arrival().run();
      }
      pumping = !packets.isEmpty();
      if (pumping) {
        world.after(packets.element().dueMicros() - world.nowMicros(), this::pump);
      }
    }
  }
}
