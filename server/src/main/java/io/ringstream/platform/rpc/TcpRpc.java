package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.os.ThreadPriorities;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** RPC over TCP, on one thread. A request to this node itself skips the wire. */
public final class TcpRpc implements Rpc, AutoCloseable {
  private static final int CONNECT_MILLIS = 2_000;
  private static final int MAX_FRAMES_PER_WRITE = 64;

  /**
   * Anyone can open a connection. Beyond this many that have not sent their handshake, the oldest
   * is closed.
   */
  private static final int MAX_UNIDENTIFIED_CONNECTIONS = 256;

  private static final WriteBufferWaterMark SOCKET_QUEUE =
      new WriteBufferWaterMark(64 * 1024, 128 * 1024);
  private static final ByteBufAllocator BUFFERS = SocketBuffers.newPool();
  private final String cluster;
  private final int self;
  private final Counters counters = new Counters();
  private final @Nullable TlsContexts tls;
  private final EventLoop network =
      new MultiThreadIoEventLoopGroup(
              1,
              ThreadPriorities.high(Thread.ofPlatform().name("peers")),
              NioIoHandler.newFactory())
          .next();
  // Looking a name up blocks, for seconds if DNS is in trouble. Each connection makes one lookup.
  private final Executor lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup").daemon().factory());

  private final Map<Integer, NodeAddress> members = new ConcurrentHashMap<>();
  private final Map<String, Handler<?>> handlers = new ConcurrentHashMap<>();

  /** The tick looks at these, as at other calls. A timer for each would wake a thread twice. */
  private final Set<OwnCall> ownCalls = ConcurrentHashMap.newKeySet();

  private final Map<Lane, OutboundConnection> connections = new HashMap<>();

  private final SequencedSet<InboundConnection> unidentified = new LinkedHashSet<>();
  private final RequestRelay relays;
  private final ResumableCalls resumables;
  private final Map<Integer, Long> clusterIds = new HashMap<>();
  private final Map<Integer, String> certificates = new ConcurrentHashMap<>();
  private final List<IntConsumer> breakListeners = new CopyOnWriteArrayList<>();
  private volatile Set<Integer> removedNodes = Set.of();
  private volatile Set<String> revoked = Set.of();
  private volatile LongSupplier clusterId = () -> NO_CLUSTER;
  private volatile FeatureLevels levels = FeatureLevels.SUPPORTED;
  private volatile Consumer<List<Integer>> outnumbered = _ -> {};
  private final ChannelGroup channels = new DefaultChannelGroup(network);

  /** The name of the only kind of request that may cross the wire, or null if all may. */
  private @Nullable String onlyAllowed;

  private record OwnCall(CompletableFuture<?> reply, long deadlineNanos) {}

  private record Handler<Q>(Class<Q> type, Function<Q, ? extends CompletableFuture<?>> function) {
    CompletableFuture<?> handle(Object request) {
      try {
        return function.apply(type.cast(request));
      } catch (RuntimeException failure) {
        return failedFuture(failure);
      }
    }
  }

  public TcpRpc(NodeConfig config, @Nullable TlsContexts tls) {
    this.tls = tls;
    this.cluster = config.cluster();
    this.self = config.id();
    this.relays =
        new RequestRelay(
            self,
            members.keySet(),
            this::post,
            // Later, since the connection may be amid failing its overdue calls.
            lane -> network.execute(() -> disconnect(lane)),
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            counters);
    this.resumables =
        new ResumableCalls(relays::send, request -> handle(request.name(), request.body()));
    serve(ResumableCalls.ResumableCall.class, resumables::serve);
    serve(RequestEnvelope.class, this::relay);
    serve(RequestRelay.RelayPing.class, _ -> completedFuture(RpcRequest.Done.DONE));
    meet(config.members());
    listen(config.listen(), config.self().peerPort());
    network.scheduleWithFixedDelay(
        this::tick,
        OutboundConnection.TICK_MILLIS,
        OutboundConnection.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** The node's counters, in which this counts the bytes of each call. */
  public Counters counters() {
    return counters;
  }

  public Executor thread() {
    return network;
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public void meet(Collection<NodeAddress> known) {
    for (NodeAddress member : known) {
      NodeAddress old = members.put(member.id(), member);
      if (old != null && !old.equals(member)) {
        disconnect(member.id());
      }
    }
  }

  @Override
  public Optional<String> certificateOf(int node) {
    if (tls == null || node == self) {
      return Optional.ofNullable(tls).map(TlsContexts::ownCertificate);
    }
    if (!certificates.containsKey(node)) {
      network.execute(
          () -> post(RequestEnvelope.of(node, new RequestRelay.RelayPing(), CONNECT_MILLIS)));
    }
    return Optional.ofNullable(certificates.get(node));
  }

  @Override
  public void revoke(Collection<String> all) {
    revoked = Set.copyOf(all);
    certificates.forEach(
        (node, its) -> {
          if (revoked.contains(its)) {
            disconnect(node);
          }
        });
  }

  @Override
  public void forget(Collection<Integer> removed) {
    removedNodes = Set.copyOf(removed);
    for (int node : removed) {
      if (members.remove(node) != null) {
        disconnect(node);
      }
    }
  }

  @Override
  public void identify(LongSupplier id, Consumer<List<Integer>> whenOutnumbered) {
    outnumbered = whenOutnumbered;
    clusterId = id;
  }

  @Override
  public void requireFeatureLevel(int level) {
    levels = FeatureLevels.SUPPORTED.from(level);
  }

  @Override
  public Runnable whenConnectionBreaks(IntConsumer listener) {
    breakListeners.add(listener);
    return () -> breakListeners.remove(listener);
  }

  @Override
  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    if (handlers.put(RequestEnvelope.nameOf(type), new Handler<>(type, handler)) != null) {
      throw new IllegalStateException("two kinds of request are named " + type.getSimpleName());
    }
  }

  @Override
  @SuppressWarnings("unchecked") // A RpcRequest<R> is answered with an R.
  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    if (node == self) {
      return (CompletableFuture<R>) callSelf(request, timeoutMillis);
    }
    RequestEnvelope envelope = RequestEnvelope.of(node, request, timeoutMillis);
    RequestType type = RequestType.of(request.getClass());
    int sentBytes = envelope.body().bytes();
    var reply = new CompletableFuture<EncodedMessage>();
    network.execute(() -> Futures.relay(send(request, envelope), reply));
    return reply.thenApply(
        message -> {
          // A request that brought no reply may never have left, so only these are counted.
          String kind = type.metricLabel();
          counters.add(Metric.PEER_SENT_REQUESTS_TOTAL, 1, kind);
          counters.add(Metric.PEER_SENT_BYTES_TOTAL, sentBytes, kind, node);
          counters.add(Metric.PEER_RECEIVED_BYTES_TOTAL, message.bytes(), kind, node);
          return (R) message.decode(type.reply());
        });
  }

  /**
   * Breaks all connections, and then declines every request to or from another node, except of that
   * kind. To the others that looks like a process that has ended.
   */
  public void allowOnly(Class<?> requests) {
    network.execute(
        () -> {
          onlyAllowed = RequestEnvelope.nameOf(requests);
          channels.close();
        });
  }

  public void allowAll() {
    network.execute(() -> onlyAllowed = null);
  }

  private boolean isBarred(String request) {
    return onlyAllowed != null && !onlyAllowed.equals(request);
  }

  private <R> CompletableFuture<R> barred() {
    return failedFuture(RpcException.declined("node " + self + " has withdrawn"));
  }

  @Override
  public void close() {
    network.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private CompletableFuture<EncodedMessage> send(RpcRequest<?> request, RequestEnvelope envelope) {
    if (!request.mayRelay()) {
      return post(envelope);
    }
    return request.resumable() ? resumables.send(envelope) : relays.send(envelope);
  }

  private void tick() {
    resumables.tick();
    relays.tick();
    List.copyOf(connections.values()).forEach(OutboundConnection::tick);
    unidentified.removeIf(known -> !known.isUnidentified());
    unidentified.forEach(InboundConnection::closeIfOverdue);
    ownCalls.forEach(
        call -> {
          if (System.nanoTime() - call.deadlineNanos() > 0) {
            call.reply().completeExceptionally(RpcException.unknown("no reply in time"));
          }
        });
  }

  private CompletableFuture<?> callSelf(RpcRequest<?> request, long timeoutMillis) {
    String name = RequestEnvelope.nameOf(request.getClass());
    Handler<?> handler = handlers.get(name);
    CompletableFuture<?> reply =
        (handler == null ? notServed(name) : handler.handle(request)).copy();
    var call = new OwnCall(reply, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    ownCalls.add(call);
    reply.whenComplete((_, _) -> ownCalls.remove(call));
    return reply.exceptionallyCompose(
        failure -> failedFuture(ErrorResponse.of(failure).toException()));
  }

  private CompletableFuture<?> handleFrom(Frame request, String certificate) {
    if (revoked.contains(certificate)) {
      OptionalInt asker = askingNode(request);
      if (asker.stream().noneMatch(removedNodes::contains)) {
        // Any other refusal may be passed on to a client, which must try another node.
        String why =
            "This node's certificate is revoked, because it was replaced or its node was removed: make a new one with \"ringstream init --renew\" or \"--add\", and start this node again.";
        return failedFuture(
            asker.isPresent() ? new Refusal(Code.CONFLICT, why) : Refusal.unavailable(why));
      }
    }
    return handle(request.name(), request.message());
  }

  private OptionalInt askingNode(Frame request) {
    Handler<?> handler = handlers.get(request.name());
    return handler != null
            && request.message().decode(handler.type()) instanceof RpcRequest<?> decoded
        ? decoded.askingNode()
        : OptionalInt.empty();
  }

  private CompletableFuture<?> handle(String name, EncodedMessage body) {
    if (isBarred(name)) {
      return barred();
    }
    Handler<?> handler = handlers.get(name);
    return handler == null ? notServed(name) : handler.handle(body.decode(handler.type()));
  }

  private static CompletableFuture<?> notServed(String name) {
    return failedFuture(RpcException.declined("the node does not serve " + name));
  }

  private CompletableFuture<EncodedMessage> post(RequestEnvelope envelope) {
    return post(Lane.of(envelope), envelope);
  }

  private CompletableFuture<EncodedMessage> post(Lane lane, RequestEnvelope envelope) {
    if (isBarred(envelope.name())) {
      return barred();
    }
    NodeAddress member = members.get(envelope.to());
    if (member == null) {
      return failedFuture(RpcException.declined("node " + envelope.to() + " is unknown"));
    }
    OutboundConnection known = connections.get(lane);
    if (known != null) {
      return known.call(envelope);
    }
    var fresh =
        new OutboundConnection(
            handshakeWith(lane.node()),
            (id, certificate) -> greetedBy(lane.node(), id, certificate),
            () -> lost(lane));
    connections.put(lane, fresh);

    CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(member.host(), member.peerPort()), lookups)
        .thenAcceptAsync(address -> connect(member, address, fresh), network);
    return fresh.call(envelope);
  }

  /** A node that talks to anyone would join two clusters. */
  private CompletableFuture<EncodedMessage> relay(RequestEnvelope envelope) {
    return clusterId.getAsLong() == NO_CLUSTER
        ? failedFuture(RpcException.declined("this node knows of no cluster yet"))
        : post(envelope);
  }

  private HandshakeState handshakeWith(int server) {
    return new HandshakeState(
        () -> new Handshake(Handshake.PROTOCOL, cluster, server, clusterId.getAsLong(), levels));
  }

  private void greetedBy(int node, long id, String certificate) {
    if (revoked.contains(certificate)) {
      throw new IllegalArgumentException("its certificate is revoked");
    }
    certificates.put(node, certificate);
    clusterIds.put(node, id);
    long own = clusterId.getAsLong();
    if (own != NO_CLUSTER && id != NO_CLUSTER && id != own) {
      List<Integer> theirs =
          members.keySet().stream()
              .filter(member -> clusterIds.getOrDefault(member, NO_CLUSTER) == id)
              .sorted()
              .toList();
      if (2 * theirs.size() > members.size()) {
        outnumbered.accept(theirs);
      }
    }
  }

  /** The machine at a node's old address may still be running. */
  private void disconnect(int node) {
    network.execute(
        () -> {
          for (Lane.Kind kind : Lane.Kind.values()) {
            disconnect(new Lane(node, kind));
          }
        });
  }

  private void disconnect(Lane lane) {
    OutboundConnection connection = connections.get(lane);
    if (connection != null) {
      connection.close();
      // The channel reports that later, and the next call must not wait for it.
      connection.closed();
    }
  }

  private void lost(Lane lane) {
    connections.remove(lane);
    if (lane.kind() == Lane.Kind.SMALL) {
      certificates.remove(lane.node());
    }
    relays.lostConnection(lane.node());
    breakListeners.forEach(listener -> listener.accept(lane.node()));
  }

  private void connect(
      NodeAddress member, InetSocketAddress address, OutboundConnection connection) {
    if (address.isUnresolved() || !connection.isOpen()) {
      connection.closed();
      return;
    }
    new Bootstrap()
        .group(network)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        // What a connection had yet to deliver when it was given up must not arrive minutes later.
        .option(ChannelOption.SO_LINGER, 0)
        .handler(pipeline(() -> connection, (secure, channel) -> secure.callPeer(channel, member)))
        .connect(address)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                network.execute(connection::closed);
              }
            });
  }

  private void listen(String host, int port) {
    var bound =
        new ServerBootstrap()
            .group(network)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(this::accept, TlsContexts::acceptPeer))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new StartupException(
          "Cannot listen on "
              + host
              + ":"
              + port
              + " ("
              + bound.cause().getMessage()
              + "): free that port, or choose another.");
    }
  }

  private FramedConnection accept() {
    var connection = new InboundConnection(handshakeWith(self), network, this::handleFrom);
    unidentified.removeIf(known -> !known.isUnidentified());
    unidentified.add(connection);
    if (unidentified.size() > MAX_UNIDENTIFIED_CONNECTIONS) {
      unidentified.removeFirst().close();
    }
    return connection;
  }

  private ChannelInitializer<Channel> pipeline(
      Supplier<FramedConnection> connection, BiConsumer<TlsContexts, Channel> secure) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channels.add(channel);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setWriteBufferWaterMark(SOCKET_QUEUE);
        channel.config().setAllocator(BUFFERS);
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 4096, 256 * 1024));
        if (tls != null) {
          secure.accept(tls, channel);
        }
        // The frames of one turn of the thread share a system call.
        channel.pipeline().addLast(new FlushConsolidationHandler(MAX_FRAMES_PER_WRITE, true));
        channel.pipeline().addLast(connection.get());
      }
    };
  }
}
