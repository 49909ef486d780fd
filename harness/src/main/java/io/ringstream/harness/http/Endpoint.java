package io.ringstream.harness.http;

import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One node's address, and the idle connections to it. */
public final class Endpoint {
  private static final int MAX_IDLE_CONNECTIONS = 1024;

  /** Short, so that no request races with a node that closes idle connections. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(3);

  private final URI url;
  private final @Nullable String token;
  private final @Nullable SSLContext trust;
  private final BlockingDeque<Connection> idle = new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS);
  private final Set<Connection> busy = ConcurrentHashMap.newKeySet();

  public Endpoint(URI url, @Nullable String token) {
    this(url, token, null);
  }

  /** With {@code trust}, it speaks TLS. */
  public Endpoint(URI url, @Nullable String token, @Nullable SSLContext trust) {
    this.trust = trust;
    this.url = url;
    this.token = token;
  }

  /** The same node, as the bearer of another token sees it. */
  public Endpoint bearing(@Nullable String other) {
    return new Endpoint(url, other, trust);
  }

  public URI url() {
    return url;
  }

  public @Nullable String token() {
    return token;
  }

  /** Sends exactly once. */
  public Reply send(Request request) {
    Connection connection = idle.pollFirst();
    if (connection != null && connection.idleFor().compareTo(MAX_IDLE_TIME) > 0) {
      connection.close();
      hangUp();
    }
    if (connection == null || !connection.isOpen()) {
      connection = connect();
    }
    Reply reply = connection.exchange(request);
    if (!connection.isOpen() || !idle.offerFirst(connection)) {
      connection.close();
    }
    return reply;
  }

  /** A connection of the caller's own. */
  public Connection connect() {
    return new Connection(url, token, trust, busy);
  }

  /** Ends every exchange under way in {@link Reply#SILENCE}, as its time limit would have. */
  public void abandon() {
    busy.forEach(Connection::close);
    hangUp();
  }

  /** Closes the idle connections. The endpoint can still be used. */
  public void hangUp() {
    for (Connection each = idle.poll(); each != null; each = idle.poll()) {
      each.close();
    }
  }
}
