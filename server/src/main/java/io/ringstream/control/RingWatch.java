package io.ringstream.control;

import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What control's leader has heard from the heads. A new leader starts again from nothing. */
final class RingWatch {
  private static final long CAUGHT_UP_MILLIS = 500;
  private static final long STUCK_REPORT_MILLIS = 3_000;
  private static final int MAX_RECENT = 256;

  private final LongSupplier clock;
  private final Map<LayoutId, Heard> heard = new HashMap<>();
  private final Map<LayoutId, Heard> first = new HashMap<>();
  private final Map<LayoutId, Checkpoint> awaitingCopies = new HashMap<>();
  private final Map<LayoutId, Long> stuckAtMillis = new HashMap<>();
  private final Set<LayoutId> builtForOrders = new HashSet<>();
  private final TreeMap<Long, Long> millisByWatermark = new TreeMap<>();

  private record Heard(Checkpoint progress, long stoodAt, long atMillis) {}

  RingWatch(LongSupplier clock) {
    this.clock = clock;
  }

  void heard(LayoutId layout, Checkpoint progress, long stoodAt) {
    var now = new Heard(progress, stoodAt, clock.getAsLong());
    first.putIfAbsent(layout, now);
    // A poll that was given up on may still arrive after a later one.
    heard.merge(
        layout,
        now,
        (last, _) ->
            last.stoodAt() > stoodAt || last.progress().fed() > progress.fed() ? last : now);
  }

  /** A stage's host repeats this for as long as it finds no usable copy of the journal. */
  void stuck(LayoutId layout) {
    stuckAtMillis.put(layout, clock.getAsLong());
  }

  boolean isStuck(Generation generation) {
    Long at = stuckAtMillis.get(generation.layoutId());
    return at != null && clock.getAsLong() - at < STUCK_REPORT_MILLIS;
  }

  /** The last watermark that has been all the way round the present layout, or else -1. */
  long stoodAt(Generation generation) {
    Heard last = heard.get(generation.layoutId());
    return last == null ? Checkpoint.BETWEEN_WATERMARKS : last.stoodAt();
  }

  void committed(ControlState state) {
    millisByWatermark.putIfAbsent(state.ledger().watermark(), clock.getAsLong());
    if (millisByWatermark.size() > MAX_RECENT) {
      millisByWatermark.pollFirstEntry();
    }
    Generation building = state.plan().building();
    if (building != null) {
      builtForOrders.add(building.layoutId());
    }
    for (Set<LayoutId> layouts :
        List.of(
            heard.keySet(),
            first.keySet(),
            awaitingCopies.keySet(),
            stuckAtMillis.keySet(),
            builtForOrders)) {
      layouts.removeIf(layout -> state.plan().generation(layout).isEmpty());
    }
  }

  /**
   * Whether its present layout was made beside the serving generation. Such a one takes over only
   * when it has caught up, so it has nothing to recover, though its floor is a round ahead of it.
   */
  boolean wasBuiltForAnOrder(Generation generation) {
    return builtForOrders.contains(generation.layoutId());
  }

  /** Empty until a parcel has been round the present layout, and if the head has gone silent. */
  Optional<Checkpoint> progress(Generation generation) {
    return Optional.ofNullable(heard.get(generation.layoutId()))
        .filter(last -> clock.getAsLong() - last.atMillis() < Roster.SILENCE_MILLIS)
        .map(Heard::progress);
  }

  /** Whether it is known to stand at the newest watermark, or one that was so a moment ago. */
  boolean hasCaughtUp(Generation generation, long newest) {
    long reached = stoodAt(generation);
    Map.Entry<Long, Long> next = millisByWatermark.higherEntry(reached);
    boolean recent =
        millisByWatermark.floorKey(reached) != null
            && (next == null || clock.getAsLong() - next.getValue() < CAUGHT_UP_MILLIS);
    return progress(generation).isPresent() && (reached == newest || recent);
  }

  /**
   * The point that keepers are copying towards. It is held until it is {@link #copied}, since they
   * would never catch up with one that moved on with the ring.
   */
  Optional<Checkpoint> awaitingCopies(Generation generation) {
    return progress(generation)
        .map(latest -> awaitingCopies.computeIfAbsent(generation.layoutId(), _ -> latest));
  }

  void copied(Generation generation) {
    awaitingCopies.remove(generation.layoutId());
  }

  @Nullable Long secondsLeft(Generation generation, long saved) {
    Heard start = first.get(generation.layoutId());
    Heard last = heard.get(generation.layoutId());
    if (start == null || last == null || last.progress().fed() == start.progress().fed()) {
      return null;
    }
    double millisPerLink =
        (double) (last.atMillis() - start.atMillis())
            / (last.progress().fed() - start.progress().fed());
    return (long) Math.ceil((saved - last.progress().fed()) * millisPerLink / 1_000);
  }
}
