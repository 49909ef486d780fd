package io.ringstream.gateway;

import io.netty.channel.Channel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * All open connections, kept within their limits. One sweep a tick takes the place of a timer for
 * each, so an idle one costs only its memory. Only the event loop touches it.
 */
final class Connections {
  /**
   * A head is bulky while it is unfinished, since it then pins a read buffer of up to 64 KiB, or
   * while it is long and waits for its body. Admission counts neither, and honest clients seldom
   * cause either, so the oldest is hung up on when there are too many.
   */
  private static final int MAX_BULKY_HEADS = 128;

  private final int limit;
  private final Map<HttpConnection, Connection> open = new HashMap<>();
  private final SequencedSet<Connection> idle = new LinkedHashSet<>();
  private final SequencedSet<Connection> bulkyHeads = new LinkedHashSet<>();

  Connections(int limit) {
    this.limit = limit;
  }

  /** At the limit the longest idle makes way, so that hoarding sockets locks nobody out. */
  void accept(HttpConnection http) {
    Channel channel = ((ConnectionBase) http).channel();
    Connection connection = new Connection(this, channel);
    channel.pipeline().addFirst(connection);
    open.put(http, connection);
    idle.add(connection);
    channel.closeFuture().addListener(_ -> forget(http, connection));
    if (open.size() > limit) {
      idle.removeFirst().close();
    }
  }

  /** Null if it has been closed. */
  @Nullable Connection find(HttpConnection http) {
    return open.get(http);
  }

  void tick() {
    List.copyOf(open.values()).forEach(Connection::tick);
  }

  void markBusy(Connection connection) {
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }

  void markIdle(Connection connection) {
    idle.add(connection);
  }

  /** Returns false if it was marked already. */
  boolean markBulkyHead(Connection connection) {
    boolean first = bulkyHeads.add(connection);
    if (bulkyHeads.size() > MAX_BULKY_HEADS) {
      bulkyHeads.removeFirst().close();
    }
    return first;
  }

  void unmarkBulkyHead(Connection connection) {
    bulkyHeads.remove(connection);
  }

  private void forget(HttpConnection http, Connection connection) {
    open.remove(http);
    idle.remove(connection);
    bulkyHeads.remove(connection);
  }
}
