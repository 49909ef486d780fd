package io.ringstream.harness.recorder;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Connection;
import io.ringstream.harness.http.Request;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A fixed number of connections that stay open and are used in turn, as many sensors' would be. */
final class ConnectionPool implements AutoCloseable {
  private record Line(int node, Connection connection) {}

  private final TimedSender wire;
  private final BlockingQueue<Line> idle;
  private final Semaphore free;
  private final AtomicLong lost = new AtomicLong();

  ConnectionPool(TimedSender wire, int connections) {
    this.wire = wire;
    this.idle = new ArrayBlockingQueue<>(Math.max(1, connections));
    this.free = new Semaphore(connections);
    IntStream.range(0, connections).forEach(i -> idle.add(dial(i % wire.nodes().size())));
  }

  Exchange once(Request request) {
    ThreadScope.acquire(free);
    Line line = usable(idle.remove());
    Exchange exchange = wire.timed(line.node(), () -> line.connection().exchange(request));
    idle.add(line.connection().isOpen() ? line : replace(line));
    free.release();
    return exchange;
  }

  long lost() {
    return lost.get();
  }

  @Override
  public void close() {
    idle.forEach(line -> line.connection().close());
  }

  private Line usable(Line line) {
    return wire.nodeHealth().shuns(line.node()) ? replace(line) : line;
  }

  private Line replace(Line line) {
    lost.incrementAndGet();
    line.connection().close();
    return dial(wire.nodeHealth().anyNode());
  }

  private Line dial(int node) {
    return new Line(node, wire.nodes().get(node).connect());
  }
}
