package io.ringstream.controller.state;

import io.ringstream.controller.protocol.ControllerMessages.EraReport;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the progress that the heads of the rings report to the active controller. This state is
 * not replicated: a new leader starts with none.
 */
public final class HeadReportTracker {
  private static final long CAUGHT_UP_MILLIS = 500;
  private static final long STUCK_REPORT_MILLIS = 3_000;
  private static final int MAX_RECENT = 256;

  private final LongSupplier clock;
  private final Map<RingEpochId, Heard> heard = new HashMap<>();
  private final Map<RingEpochId, Heard> first = new HashMap<>();
  private final Map<RingEpochId, Long> stuckAtMillis = new HashMap<>();
  private final Map<RingEpochId, EraReport> eras = new HashMap<>();
  private final Set<RingEpochId> builtForJobs = new HashSet<>();
  private final TreeMap<Long, Long> millisByWatermark = new TreeMap<>();

  private record Heard(RingCheckpoint progress, long stoodAt, long atMillis) {
    /**
     * A poll that timed out may arrive after a later one. Only the links tell which is the later,
     * since a head that took over between two watermarks has stood at none.
     */
    Heard then(Heard next) {
      return next.progress.fed() < progress.fed()
          ? this
          : new Heard(next.progress, Math.max(stoodAt, next.stoodAt), next.atMillis);
    }
  }

  public HeadReportTracker(LongSupplier clock) {
    this.clock = clock;
  }

  public void heard(RingEpochId ringEpoch, RingCheckpoint progress, long stoodAt) {
    var now = new Heard(progress, stoodAt, clock.getAsLong());
    first.putIfAbsent(ringEpoch, now);
    heard.merge(ringEpoch, now, Heard::then);
  }

  public void heard(RingEpochId ringEpoch, EraReport report) {
    eras.put(ringEpoch, report);
  }

  public EraReport eras(ForestGeneration generation) {
    return eras.getOrDefault(generation.ringEpochId(), EraReport.NONE);
  }

  /** This is repeated for as long as part of the forest is lost. */
  public void stuck(RingEpochId ringEpoch) {
    stuckAtMillis.put(ringEpoch, clock.getAsLong());
  }

  public boolean isStuck(ForestGeneration generation) {
    Long at = stuckAtMillis.get(generation.ringEpochId());
    return at != null && clock.getAsLong() - at < STUCK_REPORT_MILLIS;
  }

  /** The last watermark that has completed the ring in the current ring epoch, or else -1. */
  public long stoodAt(ForestGeneration generation) {
    Heard last = heard.get(generation.ringEpochId());
    return last == null ? RingCheckpoint.BETWEEN_WATERMARKS : last.stoodAt();
  }

  public void committed(ControllerState state) {
    millisByWatermark.putIfAbsent(state.ledger().watermark(), clock.getAsLong());
    if (millisByWatermark.size() > MAX_RECENT) {
      millisByWatermark.pollFirstEntry();
    }
    ForestGeneration building = state.metadata().forests().building();
    if (building != null) {
      builtForJobs.add(building.ringEpochId());
    }
    for (Set<RingEpochId> ringEpochs :
        List.of(
            heard.keySet(), first.keySet(), stuckAtMillis.keySet(), eras.keySet(), builtForJobs)) {
      ringEpochs.removeIf(ringEpoch -> state.metadata().forests().generation(ringEpoch).isEmpty());
    }
  }

  /**
   * Whether the generation's current ring epoch began beside the serving generation. Such a
   * generation takes over only when it has caught up, so it has nothing to recover, though its
   * floor is a round ahead of it.
   */
  public boolean wasBuiltForAJob(ForestGeneration generation) {
    return builtForJobs.contains(generation.ringEpochId());
  }

  /**
   * Empty until a message has completed the ring in the current ring epoch, and also if the head
   * has gone silent.
   */
  public Optional<RingCheckpoint> progress(ForestGeneration generation) {
    return Optional.ofNullable(heard.get(generation.ringEpochId()))
        .filter(last -> clock.getAsLong() - last.atMillis() < NodeLiveness.SILENCE_MILLIS)
        .map(Heard::progress);
  }

  /**
   * Whether the generation is known to be at the newest watermark, or at one that was the newest a
   * moment ago.
   */
  public boolean hasCaughtUp(ForestGeneration generation, long newest) {
    return lagsAtMost(generation, newest, CAUGHT_UP_MILLIS);
  }

  /** Whether the generation is known to be at a watermark that was the newest that long ago. */
  public boolean lagsAtMost(ForestGeneration generation, long newest, long millis) {
    long reached = stoodAt(generation);
    Map.Entry<Long, Long> next = millisByWatermark.higherEntry(reached);
    boolean recent =
        millisByWatermark.floorKey(reached) != null
            && (next == null || clock.getAsLong() - next.getValue() < millis);
    return progress(generation).isPresent() && (reached == newest || recent);
  }

  /**
   * Whether the generation has reached one of the last few hundred watermarks. That allows a few
   * seconds of lag on a fast network, and more on a slow one, where rounds take longer.
   */
  public boolean hasNearlyCaughtUp(ForestGeneration generation) {
    return progress(generation).isPresent()
        && millisByWatermark.floorKey(stoodAt(generation)) != null;
  }

  /** Whether answers would be no later if {@code building} served in place of {@code serving}. */
  public boolean mayTakeOver(ForestGeneration building, ForestGeneration serving, long newest) {
    return hasCaughtUp(building, newest)
        || isLevelWith(building, serving)
        || (isStuck(serving) && hasNearlyCaughtUp(building));
  }

  /**
   * Whether a generation is at least as far on as another one that is running. On a slow network
   * neither may ever count as caught up.
   */
  public boolean isLevelWith(ForestGeneration generation, ForestGeneration other) {
    return progress(generation).isPresent()
        && progress(other).isPresent()
        && stoodAt(other) != RingCheckpoint.BETWEEN_WATERMARKS
        && stoodAt(generation) >= stoodAt(other);
  }

  public @Nullable Long secondsLeft(ForestGeneration generation, long saved) {
    Heard start = first.get(generation.ringEpochId());
    Heard last = heard.get(generation.ringEpochId());
    if (start == null || last == null || last.progress().fed() == start.progress().fed()) {
      return null;
    }
    double millisPerLink =
        (double) (last.atMillis() - start.atMillis())
            / (last.progress().fed() - start.progress().fed());
    return (long) Math.ceil((saved - last.progress().fed()) * millisPerLink / 1_000);
  }
}
