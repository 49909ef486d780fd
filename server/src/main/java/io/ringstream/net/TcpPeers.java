package io.ringstream.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.ringstream.config.Member;
import io.ringstream.config.NodeConfig;
import io.ringstream.config.StartFailure;
import io.ringstream.metrics.Counters;
import io.ringstream.metrics.Metric;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Peers over TCP, on one thread. A request to this node itself skips the wire. */
public final class TcpPeers implements Peers, AutoCloseable {
  private static final int CONNECT_MILLIS = 2_000;

  /** Anyone can open a connection. Beyond this many that have yet to say hello, the oldest goes. */
  private static final int MAX_STRANGERS = 256;

  private static final WriteBufferWaterMark SOCKET_QUEUE =
      new WriteBufferWaterMark(64 * 1024, 128 * 1024);
  // Netty's default allocator gets, and zeroes, fresh memory for most large writes.
  private static final ByteBufAllocator BUFFERS =
      new PooledByteBufAllocator(true, 1, 1, 8192, 8, 0, 0, false);
  private static final ClassValue<Class<?>> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> request) {
          return replyType(request);
        }
      };

  private final String cluster;
  private final int self;
  private final Counters counters = new Counters();
  private final @Nullable Tls tls;
  private final EventLoop network =
      new MultiThreadIoEventLoopGroup(
              1, Thread.ofPlatform().name("peers").factory(), NioIoHandler.newFactory())
          .next();
  // Looking a name up blocks, for seconds if DNS is in trouble. Each connection makes one lookup.
  private final Executor lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup").daemon().factory());

  private final Map<Integer, Member> members = new ConcurrentHashMap<>();
  private final Map<String, Handler<?>> handlers = new ConcurrentHashMap<>();
  private final Map<Lane, Outbound> connections = new HashMap<>();

  private final SequencedSet<Inbound> strangers = new LinkedHashSet<>();
  private final Detours detours;

  private record Lane(int node, boolean bulk) {}

  private record Handler<Q>(Class<Q> type, Function<Q, ? extends CompletableFuture<?>> function) {
    CompletableFuture<?> handle(Object request) {
      try {
        return function.apply(type.cast(request));
      } catch (RuntimeException failure) {
        return failedFuture(failure);
      }
    }
  }

  public TcpPeers(NodeConfig config, @Nullable Tls tls) {
    this.tls = tls;
    this.cluster = config.cluster();
    this.self = config.id();
    this.detours =
        new Detours(
            self,
            members.keySet(),
            this::post,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            counters);
    serve(Letter.class, this::post);
    serve(Detours.Knock.class, _ -> completedFuture(Request.Done.DONE));
    meet(config.members());
    listen(config.listen(), config.self().peerPort());
    network.scheduleWithFixedDelay(
        this::tick, Outbound.TICK_MILLIS, Outbound.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The node's counters, in which this counts the bytes of each call. */
  public Counters counters() {
    return counters;
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public void meet(Collection<Member> known) {
    known.forEach(member -> members.put(member.id(), member));
  }

  @Override
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    if (handlers.put(Letter.nameOf(type), new Handler<>(type, handler)) != null) {
      throw new IllegalStateException("two kinds of request are named " + type.getSimpleName());
    }
  }

  @Override
  @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    if (node == self) {
      return (CompletableFuture<R>) callSelf(request, timeoutMillis);
    }
    Letter letter = Letter.of(node, request, timeoutMillis);
    String name = letter.name();
    int sentBytes = letter.body().bytes();
    var reply = new CompletableFuture<Message>();
    network.execute(
        () -> Futures.relay(request.mayDetour() ? detours.send(letter) : post(letter), reply));
    return reply.thenApply(
        message -> {
          // A request that brought no reply may never have left, so only these are counted.
          counters.add(Metric.PEER_SENT_BYTES_TOTAL, sentBytes, name, node);
          counters.add(Metric.PEER_RECEIVED_BYTES_TOTAL, message.bytes(), name, node);
          return (R) message.decode(REPLY_TYPES.get(request.getClass()));
        });
  }

  @Override
  public void close() {
    network.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void tick() {
    List.copyOf(connections.values()).forEach(Outbound::tick);
    strangers.removeIf(known -> !known.isStranger());
    strangers.forEach(Inbound::closeIfOverdue);
  }

  private CompletableFuture<?> callSelf(Request<?> request, long timeoutMillis) {
    String name = Letter.nameOf(request.getClass());
    Handler<?> handler = handlers.get(name);
    return (handler == null ? notServed(name) : handler.handle(request))
        .copy()
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    failure instanceof TimeoutException
                        ? PeerFailure.unknown("no reply in time")
                        : Failure.of(failure).toException()));
  }

  private CompletableFuture<?> handle(String name, Message body) {
    Handler<?> handler = handlers.get(name);
    return handler == null ? notServed(name) : handler.handle(body.decode(handler.type()));
  }

  private static CompletableFuture<?> notServed(String name) {
    return failedFuture(PeerFailure.declined("the node does not serve " + name));
  }

  private CompletableFuture<Message> post(Letter letter) {
    Member member = members.get(letter.to());
    if (member == null) {
      return failedFuture(PeerFailure.declined("node " + letter.to() + " is unknown"));
    }
    var lane = new Lane(letter.to(), letter.bulk());
    Outbound known = connections.get(lane);
    if (known != null) {
      return known.call(letter);
    }
    var fresh = new Outbound(new Hello(Hello.PROTOCOL, cluster, lane.node()), () -> lost(lane));
    connections.put(lane, fresh);

    CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(member.host(), member.peerPort()), lookups)
        .thenAcceptAsync(address -> connect(member, address, fresh), network);
    return fresh.call(letter);
  }

  private void lost(Lane lane) {
    connections.remove(lane);
    detours.lostConnection(lane.node());
  }

  private void connect(Member member, InetSocketAddress address, Outbound connection) {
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
            .childHandler(pipeline(this::accept, Tls::acceptPeer))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new StartFailure(
          "Cannot listen on "
              + host
              + ":"
              + port
              + " ("
              + bound.cause().getMessage()
              + "): free that port, or choose another.");
    }
  }

  private Connection accept() {
    var connection = new Inbound(new Hello(Hello.PROTOCOL, cluster, self), network, this::handle);
    strangers.removeIf(known -> !known.isStranger());
    strangers.add(connection);
    if (strangers.size() > MAX_STRANGERS) {
      strangers.removeFirst().close();
    }
    return connection;
  }

  private ChannelInitializer<Channel> pipeline(
      Supplier<Connection> connection, BiConsumer<Tls, Channel> secure) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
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
        channel.pipeline().addLast(connection.get());
      }
    };
  }

  /** The {@code R} of the {@code Request<R>} that a record implements. */
  private static Class<?> replyType(Class<?> request) {
    for (Type implemented : request.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType type
          && Request.class.isAssignableFrom((Class<?>) type.getRawType())) {
        return (Class<?>) type.getActualTypeArguments()[0];
      }
    }
    throw new IllegalArgumentException(request + " does not name its reply");
  }
}
