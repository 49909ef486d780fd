package io.ringstream.watch;

import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of the names that have alerted still match in the generation that a job is
 * building. It commits nothing, because that generation may never serve. {@link MainForestCheck}
 * also uses it for other names.
 */
final class NextGenerationCheck {
  private final long generation;
  private final Function<StoredWatch, BitSet> namesOf;
  private final Label key;
  private final GroupLookup lookup;
  private final EventLoop loop;
  private Map<String, WatchMatcher> matchers = Map.of();

  /** The one watermark of all answers of the last pass, or -1 if there is no such watermark. */
  private long exactAt = -1;

  private @Nullable WatchLookupPass running;

  NextGenerationCheck(long generation, Label key, GroupLookup lookup, EventLoop loop) {
    this(generation, StoredWatch::alertedNames, key, lookup, loop);
  }

  NextGenerationCheck(
      long generation,
      Function<StoredWatch, BitSet> namesOf,
      Label key,
      GroupLookup lookup,
      EventLoop loop) {
    this.generation = generation;
    this.namesOf = namesOf;
    this.key = key;
    this.lookup = lookup;
    this.loop = loop;
  }

  /** Whether every name in {@link #ended} is known not to match at that watermark. */
  boolean isExactAt(WatchState state, long watermark) {
    return state.watches().values().stream()
        .allMatch(
            watch -> {
              BitSet inDoubt = notSeenToMatch(watch);
              if (exactAt == watermark && hasMatcher(watch)) {
                inDoubt.andNot(matcher(watch).asked());
              }
              return inDoubt.isEmpty();
            });
  }

  boolean hasSeenAMatch(WatchState state) {
    return state.watches().values().stream()
        .anyMatch(watch -> !notSeenToMatch(watch).equals(namesOf.apply(watch)));
  }

  /** The names that have alerted, and that have not been seen to match in the new generation. */
  WatchLogRecord.EndedByJob ended(WatchState state) {
    var ended = new TreeMap<String, long[]>();
    for (StoredWatch watch : state.watches().values()) {
      BitSet names = notSeenToMatch(watch);
      if (!names.isEmpty()) {
        ended.put(watch.id(), names.toLongArray());
      }
    }
    return new WatchLogRecord.EndedByJob(ended);
  }

  /** Gives up a running pass that cannot be exact at that watermark. */
  void hurry(long watermark) {
    if (running != null && running.beganBefore(watermark)) {
      running.abandon();
      running = null;
    }
  }

  /** Looks those names up again, unless a pass is running. A failed pass changes nothing. */
  void refresh(WatchState state, long watermark) {
    if (running != null) {
      return;
    }
    var pass = new WatchLookupPass(generation, watermark);
    var next = new HashMap<String, WatchMatcher>();
    for (StoredWatch watch : state.watches().values()) {
      BitSet names = namesOf.apply(watch);
      if (!names.isEmpty()) {
        WatchMatcher matcher = matcher(watch);
        matcher.askAmong(names, pass);
        next.put(watch.id(), matcher);
      }
    }
    matchers = next;
    exactAt = -1;
    running = pass;
    pass.hurry();
    loop.when(
        pass.run(lookup, GroupLookup.SearchedStages.NONE),
        _ -> lookedUp(pass, true),
        _ -> lookedUp(pass, false));
  }

  private void lookedUp(WatchLookupPass pass, boolean succeeded) {
    if (pass.isAbandoned()) {
      return;
    }
    running = null;
    if (succeeded) {
      matchers.values().forEach(matcher -> matcher.read(pass, new BitSet()));
      exactAt = pass.isAtOneWatermark() ? pass.lowestWatermark() : -1;
    }
  }

  private BitSet notSeenToMatch(StoredWatch watch) {
    BitSet names = namesOf.apply(watch);
    if (hasMatcher(watch)) {
      names.and(matcher(watch).unmatched());
    }
    return names;
  }

  private boolean hasMatcher(StoredWatch watch) {
    WatchMatcher matcher = matchers.get(watch.id());
    return matcher != null && matcher.isFor(watch, generation);
  }

  private WatchMatcher matcher(StoredWatch watch) {
    WatchMatcher matcher = matchers.get(watch.id());
    return matcher != null && matcher.isFor(watch, generation)
        ? matcher
        : new WatchMatcher(watch, key, generation);
  }
}
