package io.ringstream.harness.team;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Sending;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What another machine's clock may have read at each moment of this one's. An exchange is moved to
 * that clock by the earliest reading for its start and the latest for its end, so the oracle never
 * takes two events to be in a job that they were not in.
 */
final class OtherClock {
  /** Linux slews a clock by at most one part in 2,000, and the two may be slewed apart. */
  private static final long DRIFT_ONE_IN = 1_000;

  private final NavigableMap<Long, Bounds> byOwnNanos = new TreeMap<>();

  private record Bounds(long earliest, long latest) {
    Bounds after(long nanos) {
      long drift = Math.ceilDiv(nanos, DRIFT_ONE_IN);
      return new Bounds(earliest + nanos - drift, latest + nanos + drift);
    }
  }

  /** The other clock read {@code itsNanos} at some moment between the two. */
  void note(long askedNanos, long itsNanos, long toldNanos) {
    long latest = new Bounds(itsNanos, itsNanos).after(toldNanos - askedNanos).latest();
    var fresh = new Bounds(itsNanos, latest);
    Bounds known = byOwnNanos.isEmpty() ? fresh : at(toldNanos);
    var both = new Bounds(Math.max(known.earliest(), itsNanos), Math.min(known.latest(), latest));
    // They disagree if a machine was suspended, and then the newer knows better.
    byOwnNanos.put(toldNanos, both.earliest() <= both.latest() ? both : fresh);
  }

  Sending move(Sending sending) {
    List<Exchange> moved = sending.exchanges().stream().map(this::move).toList();
    long dueNanos = at(sending.dueNanos()).earliest();
    return new Sending(sending.batch(), sending.sequence(), dueNanos, sending.repeat(), moved);
  }

  private Exchange move(Exchange exchange) {
    return new Exchange(
        exchange.node(),
        at(exchange.sentNanos()).earliest(),
        at(exchange.receivedNanos()).latest(),
        exchange.reply());
  }

  private Bounds at(long nanos) {
    Map.Entry<Long, Bounds> last =
        Objects.requireNonNull(byOwnNanos.floorEntry(nanos), "Before the first reading");
    return last.getValue().after(nanos - last.getKey());
  }
}
