package io.ringstream.gateway;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequestDecoder;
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
   * request, stays in direct memory until the rest has come.
   */
  public static final int MAX_REMNANTS = 128;

  /**
   * What a socket will not take waits in direct memory as well. Far fewer long answers than this
   * are admitted at once, but anyone can earn a long refusal and leave it unread.
   */
  static final int MAX_STALLED = 128;

  /** A handshake holds buffers and half-made keys, and anyone may begin one. */
  private static final int MAX_HANDSHAKES = 512;

  private static final int MIN_HOARD = 8;

  private final int limit;
  private final @Nullable TlsContexts tls;
  private final Map<HttpConnection, ClientConnection> open = new HashMap<>();
  private final SequencedSet<ClientConnection> idle = new LinkedHashSet<>();
  private final EvictOldestSet bulkyHeads = new EvictOldestSet(MAX_BULKY_HEADS);
  private final EvictOldestSet remnants = new EvictOldestSet(MAX_REMNANTS);
  private final EvictOldestSet stalled = new EvictOldestSet(MAX_STALLED);
  private final EvictOldestSet handshakes = new EvictOldestSet(MAX_HANDSHAKES);
  private final TlsHandshakeLimiter handshakeLimiter;

  /**
   * The connections with a request that is still arriving, by its token; under "" if it has shown
   * none.
   */
  private final Map<String, SequencedSet<ClientConnection>> arriving = new HashMap<>();

  private final Map<ClientConnection, String> tokens = new HashMap<>();

  ConnectionLimiter(int limit, @Nullable TlsContexts tls, Runnable onCrowd) {
    this.tls = tls;
    this.handshakeLimiter = new TlsHandshakeLimiter(System::nanoTime, onCrowd);
    this.limit = limit;
  }

  /** TLS is added here and not by Vert.x, so that these limits hold from before the handshake. */
  void accept(HttpConnection http) {
    Channel channel = ((ConnectionBase) http).channel();
    ClientConnection connection = new ClientConnection(this, channel);
    channel.pipeline().get(HttpRequestDecoder.class).setCumulator(connection::gather);
    if (tls != null) {
      shakeHands(connection, tls.acceptClient(channel));
      channel.pipeline().addFirst(handshakeLimiter.newHandler());
    }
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

  void markBusy(ClientConnection connection) {
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }

  void markArriving(ClientConnection connection, String token) {
    unmarkArriving(connection);
    tokens.put(connection, token);
    arriving.computeIfAbsent(token, _ -> new LinkedHashSet<>()).add(connection);
  }

  void unmarkArriving(ClientConnection connection) {
    String token = tokens.remove(connection);
    if (token != null) {
      arriving.computeIfPresent(
          token, (_, its) -> its.remove(connection) && its.isEmpty() ? null : its);
    }
  }

  boolean isShakingHands(ClientConnection connection) {
    return handshakes.contains(connection);
  }

  void markIdle(ClientConnection connection) {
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
   * idle or send slowly. A token that keeps half of them busy loses its oldest; otherwise the
   * longest idle one is chosen.
   */
  private ClientConnection mostExpendable() {
    return arriving.values().stream()
        .filter(its -> its.size() > Math.max(MIN_HOARD, limit / 2))
        .findAny()
        .orElse(idle)
        .removeFirst();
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

  private void forget(HttpConnection http, ClientConnection connection) {
    unmarkArriving(connection);
    open.remove(http);
    remnants.remove(connection);
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }
}
