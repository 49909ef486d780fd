package io.ringstream.harness.recorder;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.List;

/**
 * Sends as a recorder's clients do, but keeps no history. It leaves a node that is silent or asks
 * for that, and tries each request until its reply is final. Any thread may call.
 */
public final class WaryClient implements AutoCloseable {
  private final TimedSender wire;
  private final ConnectionPool pool;
  private final int connections;

  /** With no {@code connections}, it opens them as needed. */
  public WaryClient(List<Endpoint> nodes, int connections, Duration timeout) {
    this.wire =
        new TimedSender(
            nodes,
            timeout,
            new NodeHealthTracker(nodes, /* isSteered= */ true),
            /* keepsHeaders= */ true);
    this.pool = new ConnectionPool(wire, connections);
    this.connections = connections;
    wire.nodeHealth().start();
  }

  /** Returns every try. */
  public List<Exchange> ask(Request request) {
    return wire.untilFinal(request);
  }

  /** Uses the open connections in turn, and returns every try. */
  public List<Exchange> save(Request batch) {
    return connections == 0 ? ask(batch) : wire.untilFinal(() -> pool.once(batch));
  }

  @Override
  public void close() {
    pool.close();
    wire.nodeHealth().close();
  }
}
