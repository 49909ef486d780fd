package io.ringstream.plan;

import io.ringstream.api.Order;
import io.ringstream.net.Wire;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An order as control keeps it. Orders run one at a time, by their numbers.
 *
 * @param positions how far each shard had got at its scope; it touches only links before them
 */
public record Directive(int number, Terms terms, long scope, long[] positions, State state) {

  /** How far an order has got. */
  public sealed interface State {}

  public record Queued() implements State {}

  public record Running() implements State {}

  /** {@code counts} is null for an order that version 0.1 carried out. */
  public record Done(
      long watermark, long dropped, long kept, boolean purged, @Nullable OrderCounts counts)
      implements State {
    public Done(long watermark, long dropped, long kept, boolean purged) {
      this(watermark, dropped, kept, purged, null);
    }

    public Done asPurged() {
      return new Done(watermark, dropped, kept, true, counts);
    }
  }

  public record Cancelled() implements State {}

  public record Failed(String reason) implements State {}

  /** The first of those orders, and as many more as a message of about that size holds. */
  public static List<Directive> asManyAsFit(
      List<Directive> orders, long bytes, ToIntFunction<Directive> size) {
    int count = 0;
    for (long left = bytes; count < orders.size() && left > 0; count++) {
      left -= size.applyAsInt(orders.get(count));
    }
    return List.copyOf(orders.subList(0, count));
  }

  /** Its size in a message, which takes as long to find as the message takes to make. */
  public int bytes() {
    return Wire.encode(this).length;
  }

  public Directive in(State next) {
    return new Directive(number, terms, scope, positions, next);
  }

  public Order.Kind kind() {
    return terms.kind();
  }

  /** Whether a generation that is built for this order, or a later one, applies it. */
  public boolean counts() {
    return state instanceof Running || state instanceof Done;
  }

  public boolean hasEnded() {
    return !(state instanceof Queued || state instanceof Running);
  }

  public boolean awaitsPurge() {
    return kind() == Order.Kind.CUT && state instanceof Done done && !done.purged();
  }

  public boolean isSettled() {
    return hasEnded() && !awaitsPurge();
  }
}
