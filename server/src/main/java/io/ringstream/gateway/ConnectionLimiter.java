package io.ringstream.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.ringstream.gateway.admission.TlsHandshakeLimiter;
import io.ringstream.platform.rpc.TlsContexts;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks all open connections and enforces their limits. One sweep on each tick replaces a timer
 * for each connection, so an idle one costs only memory. Only the event loop uses it.
 */
public final class ConnectionLimiter {
  /**
   * A head is bulky while it is unfinished, since it then pins a read buffer of up to 64 KiB, or
   * while it is long and waits for its body. Admission counts neither, and honest clients seldom
   * cause either.
   */
  private static final int MAX_BULKY_HEADS = 128;

  /**
   * A read that ends in the middle of a line, be it a chunk's size or the start of the next
   * request, stays in direct memory until the rest has come. So does the heap that the lines before
   * it take.
   */
  public static final int MAX_REMNANTS = 128;

  /**
   * What a socket will not take waits in direct memory as well. Far fewer long answers than this
   * are admitted at once, but anyone can earn a long refusal and leave it unread.
   */
  static final int MAX_STALLED = 128;

  /** A handshake holds buffers and half-made keys, and anyone may begin one. */
  private static final int MAX_HANDSHAKES = 512;

  /** Most of the clients that have ended their stream are gone, and only take up a place. */
  private static final int MAX_HALF_CLOSED = 128;

  private static final int MIN_HOARD = 8;
  private static final int IDLE_SHARE = 8;
  private static final long MAX_PIPELINED_BYTES = 16 << 20;

  private final int limit;
  private final @Nullable TlsContexts tls;
  private final Map<HttpConnection, ClientConnection> open = new HashMap<>();
  private final SequencedSet<ClientConnection> idle = new LinkedHashSet<>();
  private final EvictOldestSet bulkyHeads = new EvictOldestSet(MAX_BULKY_HEADS);
  private final EvictOldestSet remnants = new EvictOldestSet(MAX_REMNANTS);
  private final EvictOldestSet stalled = new EvictOldestSet(MAX_STALLED);
  private final EvictOldestSet handshakes = new EvictOldestSet(MAX_HANDSHAKES);
  private final EvictOldestSet halfClosed = new EvictOldestSet(MAX_HALF_CLOSED);
  private final TlsHandshakeLimiter handshakeLimiter;
  private final EvictionBrake brake = new EvictionBrake();

  private final PipelinedRequests.Budget pipelined =
      new PipelinedRequests.Budget(MAX_PIPELINED_BYTES);

  /** The connections whose request has shown no valid token, from its head to its reply. */
  private final SequencedSet<ClientConnection> strangers = new LinkedHashSet<>();

  /** The other connections with a request that is still arriving. */
  private final ConnectionsByToken arriving = new ConnectionsByToken();

  /** The other connections that wait for a reply. */
  private final ConnectionsByToken waiting = new ConnectionsByToken();

  ConnectionLimiter(int limit, @Nullable TlsContexts tls, Runnable onCrowd) {
    this.tls = tls;
    this.handshakeLimiter = new TlsHandshakeLimiter(System::nanoTime, onCrowd);
    this.limit = limit;
  }

  /** TLS is added here and not by Vert.x, so that these limits hold from before the handshake. */
  void accept(HttpConnection http) {
    Channel channel = ((ConnectionBase) http).channel();
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ClientConnection connection = new ClientConnection(this, channel);
    BoundedRequestDecoder.install(channel.pipeline(), connection);
    channel.pipeline().addAfter(BoundedRequestDecoder.NAME, null, connection.pipelined());
    if (tls != null) {
      shakeHands(connection, tls.acceptClient(channel));
      channel.pipeline().addFirst(handshakeLimiter.newHandler());
    }
    brake.install(channel);
    channel.pipeline().addFirst(connection);
    open.put(http, connection);
    idle.add(connection);
    channel.closeFuture().addListener(_ -> forget(http, connection));
    if (open.size() > limit) {
      mostExpendable().close();
    }
  }

  /** Returns the connection's state, or null if it has been closed. */
  @Nullable ClientConnection find(HttpConnection http) {
    return open.get(http);
  }

  void tick() {
    List.copyOf(open.values()).forEach(ClientConnection::tick);
  }

  PipelinedRequests.Budget pipelinedBudget() {
    return pipelined;
  }

  void markBusy(ClientConnection connection) {
    strangers.add(connection);
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }

  void markArriving(ClientConnection connection, String token) {
    strangers.remove(connection);
    arriving.put(connection, token);
  }

  void markWaiting(ClientConnection connection, String token) {
    arriving.remove(connection);
    waiting.put(connection, token);
  }

  void markHalfClosed(ClientConnection connection) {
    halfClosed.add(connection);
  }

  boolean isShakingHands(ClientConnection connection) {
    return handshakes.contains(connection);
  }

  void markIdle(ClientConnection connection) {
    unmarkBusy(connection);
    idle.add(connection);
  }

  /** Returns false if it was marked already. */
  boolean markBulkyHead(ClientConnection connection) {
    return bulkyHeads.add(connection);
  }

  void unmarkBulkyHead(ClientConnection connection) {
    bulkyHeads.remove(connection);
  }

  void noteRemnant(ClientConnection connection, boolean hasOne) {
    remnants.set(connection, hasOne);
  }

  void noteStalled(ClientConnection connection, boolean isStalled) {
    stalled.set(connection, isStalled);
  }

  /**
   * Chooses the connection to close, so that hoarding sockets locks nobody out, whether they are
   * idle, send slowly or wait. Callers without a token go first, and then a token that keeps half
   * of them sending. An eighth is kept for connections that are new or idle, so that newcomers have
   * time to ask. Of those that wait, the newest goes, since the least work has been spent on it.
   */
  private ClientConnection mostExpendable() {
    if (strangers.size() > MIN_HOARD) {
      return strangers.getFirst();
    }
    SequencedSet<ClientConnection> sending = arriving.largestGroup();
    SequencedSet<ClientConnection> served = waiting.largestGroup();
    if (sending.size() > Math.max(MIN_HOARD, limit / 2)) {
      return sending.getFirst();
    }
    if (idle.size() <= limit / IDLE_SHARE && Math.max(sending.size(), served.size()) > MIN_HOARD) {
      return sending.size() >= served.size() ? sending.getFirst() : served.getLast();
    }
    return idle.getFirst();
  }

  private void shakeHands(ClientConnection connection, SslHandler handler) {
    handshakes.add(connection);
    long sinceNanos = System.nanoTime();
    handler
        .handshakeFuture()
        .addListener(
            _ -> {
              handshakes.remove(connection);
              connection.greetedAfter(Duration.ofNanos(System.nanoTime() - sinceNanos));
            });
  }

  private void unmarkBusy(ClientConnection connection) {
    strangers.remove(connection);
    arriving.remove(connection);
    waiting.remove(connection);
  }

  private void forget(HttpConnection http, ClientConnection connection) {
    unmarkBusy(connection);
    open.remove(http);
    brake.closed(connection.loop());
    remnants.remove(connection);
    halfClosed.remove(connection);
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }
}
