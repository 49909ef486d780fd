package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.reflect.TypeToken;
import io.ringstream.api.Refusal;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One process's view of the network. It behaves as {@code TcpRpc} does. */
final class Port implements Rpc {
  private static final ClassValue<Class<?>> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> request) {
          return TypeToken.of(request)
              .resolveType(RpcRequest.class.getTypeParameters()[0])
              .getRawType();
        }
      };

  private final World world;
  private final Network network;
  private final int self;
  private final Life life;
  private final EventLoop loop;
  private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
  private final Map<Lane, Line> lines = new LinkedHashMap<>();
  private final Set<Integer> known = new HashSet<>();

  private record Lane(int node, boolean bulk) {}

  Port(World world, Network network, int self, Life life) {
    this.world = world;
    this.network = network;
    this.self = self;
    this.life = life;
    this.loop = life.newLoop("peers", () -> world.around(20));
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public void meet(Collection<NodeAddress> members) {
    members.forEach(member -> known.add(member.id()));
  }

  @Override
  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  @Override
  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    network.overhear(self, node, request);
    if (network.refuses(request)) {
      return failedFuture(RpcException.declined("out of reach"));
    }
    if (!network.loses(request)) {
      return deliver(node, request, timeoutMillis);
    }
    if (world.chance(0.5)) {
      loop.after(world.around(200), () -> deliver(node, request, timeoutMillis));
    }
    return loop.pause(world.around(50))
        .thenCompose(_ -> failedFuture(RpcException.unknown("the connection broke")));
  }

  @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
  private <R> CompletableFuture<R> deliver(int node, RpcRequest<R> request, long timeoutMillis) {
    if (node == self) {
      var reply = new CompletableFuture<R>();
      Futures.relay((CompletableFuture<R>) handle(request), reply);
      loop.after(
          timeoutMillis,
          () -> reply.completeExceptionally(RpcException.unknown("no reply in time")));
      return reply;
    }
    var reply = new CompletableFuture<byte[]>();
    var call =
        new Line.Call(
            request.getClass(),
            encode(request),
            world.nowMicros() + timeoutMillis * MILLI,
            network.heldMicros(request) + (request.mayRelay() ? network.relayMicros(self) : 0),
            reply);
    loop.execute(() -> send(new Lane(node, request.bulk()), call));
    network.meter().add(self, node, request.getClass(), 1, call.body().length);
    return reply.thenApply(
        bytes -> {
          network.meter().add(node, self, request.getClass(), 0, bytes.length);
          return (R) decode(bytes, REPLY_TYPES.get(request.getClass()));
        });
  }

  Life life() {
    return life;
  }

  EventLoop loop() {
    return loop;
  }

  CompletableFuture<byte[]> handle(Line.Call call) {
    return handle(decode(call.body(), call.type())).thenApply(this::encode);
  }

  void resetLinesTo(Port gone) {
    lines.values().stream().filter(line -> line.leadsTo(gone)).forEach(Line::reset);
  }

  void loseOneLine() {
    if (!lines.isEmpty()) {
      world.oneOf(List.copyOf(lines.values())).reset();
    }
  }

  private void send(Lane lane, Line.Call call) {
    if (!known.contains(lane.node())) {
      call.reply()
          .completeExceptionally(RpcException.declined("node " + lane.node() + " is unknown"));
      return;
    }
    if (network.isPortBlocked(lane.node())) {
      loop.after(
          Math.clamp((call.deadlineMicros() - world.nowMicros()) / MILLI, 0, 2_000),
          () -> call.reply().completeExceptionally(RpcException.unknown("no reply in time")));
      return;
    }
    lines
        .computeIfAbsent(
            lane, _ -> new Line(world, network, this, lane.node(), () -> lines.remove(lane)))
        .send(call);
  }

  private CompletableFuture<?> handle(Object request) {
    String name = request.getClass().getSimpleName();
    return handlers
        .getOrDefault(
            request.getClass(),
            _ -> failedFuture(RpcException.declined("the node does not serve " + name)))
        .apply(request)
        .whenComplete(
            (reply, failure) -> {
              Throwable cause = failure == null ? null : RpcException.cause(failure);
              network.overhearReply(reply);
              world.note(
                  self,
                  () -> self + " answers " + name + " " + Words.of(cause == null ? reply : cause));
              if (cause != null && !(cause instanceof Refusal || cause instanceof RpcException)) {
                world.violated("node " + self + " failed on " + Words.of(request), cause);
              }
            });
  }

  private byte[] encode(Object message) {
    try {
      return CborCodec.encode(message);
    } catch (IllegalArgumentException failure) {
      world.violated(message + " cannot be sent", failure);
      throw failure;
    }
  }

  private Object decode(byte[] bytes, Class<?> type) {
    try {
      return CborCodec.decode(bytes, type);
    } catch (IllegalArgumentException failure) {
      world.violated(type + " cannot be received", failure);
      throw failure;
    }
  }
}
