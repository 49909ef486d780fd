package io.ringstream.controller.changes;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Changes;
import io.ringstream.controller.protocol.ChangeMessages.FoldChanges;
import io.ringstream.controller.protocol.ChangeMessages.FoldedChanges;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.controller.state.ChangeFeed;
import io.ringstream.controller.state.ChangeFeed.Cursor;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves each feed to the points that its ring's head reports: to a watermark about once a second,
 * and at once to the end of an era, which does not retire before then. So the stages in memory
 * always have all that a feed lacks, and a new ring epoch begins before it. See journal/changes.md.
 */
public final class ChangeCollector {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeCollector.class);
  private static final long STEP_MILLIS = 750;
  private static final long RETRY_MILLIS = 50;
  private static final long CALL_MILLIS = 2_000;

  /** A stage that fails for this long, and is not replaced, costs a gap. Its era may be waiting. */
  private static final long GIVE_UP_MILLIS = 5_000;

  /** A step that goes on in the next era must be kept whole, and fit a round's entry. */
  private static final int MAX_OPEN_ROWS = 12_000;

  /** A round takes no further update that would bring those of feeds above this. */
  private static final int ROUND_BYTES = 256 << 10;

  private static final FoldedChanges UNKNOWN = new FoldedChanges(null, 0);

  private final LoopRpc endpoint;
  private final Supplier<ControllerState> state;
  private final Function<Consumer<NextControllerState>, CompletableFuture<?>> rounds;
  private final Map<RingEpochId, Follower> followers = new HashMap<>();

  /** {@code rounds} makes a decision in the next round, and completes when that is committed. */
  public ChangeCollector(
      LoopRpc endpoint,
      Supplier<ControllerState> state,
      Function<Consumer<NextControllerState>, CompletableFuture<?>> rounds) {
    this.endpoint = endpoint;
    this.state = state;
    this.rounds = rounds;
  }

  /**
   * Takes a head's report. Every point in it is the end of a round that the builder has applied.
   */
  public void heard(RingEpochId ringEpoch, RingCheckpoint progress, List<RingCheckpoint> eraEnds) {
    if (!followers.containsKey(ringEpoch)) {
      followers.keySet().removeIf(it -> state.get().metadata().forests().generation(it).isEmpty());
    }
    followers.computeIfAbsent(ringEpoch, Follower::new).heard(progress, eraEnds);
  }

  /** Follows one ring epoch. */
  private final class Follower {
    private final RingEpochId ringEpoch;

    /** By the number of the next stage: each era's end, and the last watermark reported in it. */
    private final TreeMap<Integer, RingCheckpoint> ends = new TreeMap<>();

    private final TreeMap<Integer, RingCheckpoint> watermarks = new TreeMap<>();
    private boolean isBusy;
    private long dueMillis = Long.MIN_VALUE;
    private @Nullable Failing failing;

    private record Failing(long term, long sinceMillis) {}

    Follower(RingEpochId ringEpoch) {
      this.ringEpoch = ringEpoch;
    }

    void heard(RingCheckpoint progress, List<RingCheckpoint> eraEnds) {
      eraEnds.forEach(end -> ends.put(end.endStage(), end));
      if (progress.watermark() != RingCheckpoint.BETWEEN_WATERMARKS) {
        watermarks.merge(
            progress.endStage(), progress, (a, b) -> a.watermark() > b.watermark() ? a : b);
      }
      proceed();
    }

    private void proceed() {
      ControllerState now = state.get();
      ForestGeneration generation = now.metadata().forests().generation(ringEpoch).orElse(null);
      if (generation == null || isBusy) {
        return;
      }
      ends.headMap(generation.directory().retired(), true).clear();
      watermarks.headMap(generation.directory().retired(), true).clear();
      ChangeFeed feed = now.feeds().get(generation.forestId());
      if (feed == null || feed.cursor().generation() != generation.id()) {
        return;
      }
      Cursor cursor = feed.cursor();
      RingCheckpoint stored = now.checkpoint(generation);
      if (feed.lacks(generation, stored.positions())) {
        // Only a base can have passed the feed.
        commit(generation, cursor, stored, UNKNOWN);
      } else if (endpoint.loop().nowMillis() >= dueMillis
          || ends.values().stream().anyMatch(end -> feed.lacks(generation, end.positions()))) {
        nextPoint(cursor).ifPresent(point -> moveTo(generation, cursor, point));
      }
    }

    /** The nearest, so that little of a step has to be kept open when an era ends. */
    private Optional<RingCheckpoint> nextPoint(Cursor cursor) {
      return Stream.concat(ends.values().stream(), watermarks.values().stream())
          .filter(point -> point.hasReached(cursor.positions()))
          .filter(point -> point.watermark() > cursor.watermark() || !covers(cursor, point))
          .min(comparingLong(RingCheckpoint::fed).thenComparingInt(RingCheckpoint::endStage));
    }

    private void moveTo(ForestGeneration generation, Cursor cursor, RingCheckpoint point) {
      isBusy = true;
      dueMillis = endpoint.loop().nowMillis() + STEP_MILLIS;
      int firstStage =
          ends.values().stream()
              .filter(end -> covers(cursor, end))
              .mapToInt(RingCheckpoint::endStage)
              .reduce(generation.directory().retired(), Math::max);
      byte[] open = cursor.open();
      CompletableFuture<FoldedChanges> folded =
          open == null || (open.length == 0 && covers(cursor, point))
              ? completedFuture(new FoldedChanges(open, 0))
              : fold(generation, firstStage, cursor, point, open);
      endpoint
          .loop()
          .when(
              folded,
              changes -> commit(generation, cursor, point, changes),
              failure -> failed(generation, cursor, point, failure));
    }

    private CompletableFuture<FoldedChanges> fold(
        ForestGeneration generation, int stage, Cursor cursor, RingCheckpoint point, byte[] open) {
      boolean isLast = stage + 1 >= point.endStage();
      boolean closes = isLast && point.watermark() > cursor.watermark();
      var request =
          new FoldChanges(
              ringEpoch,
              generation.ring().term(),
              stage,
              cursor.positions(),
              point.positions(),
              open,
              closes ? Changes.MAX_ROWS : MAX_OPEN_ROWS);
      return endpoint
          .call(generation.ring().assignment(stage).host(), request, CALL_MILLIS)
          .thenCompose(
              reply -> {
                if (reply.groups() == null || (!closes && reply.omitted() > 0)) {
                  LOG.info(
                      "The changes of generation {} have a gap: {}",
                      generation.id(),
                      reply.groups() == null
                          ? "a stage had no room for them"
                          : "too many groups had changed when an era ended");
                  return completedFuture(UNKNOWN);
                }
                return isLast
                    ? completedFuture(reply)
                    : fold(generation, stage + 1, cursor, point, reply.groups());
              });
    }

    private void failed(
        ForestGeneration generation, Cursor cursor, RingCheckpoint point, Throwable failure) {
      long now = endpoint.loop().nowMillis();
      if (failing == null || failing.term() != generation.ring().term()) {
        failing = new Failing(generation.ring().term(), now);
      }
      if (now - failing.sinceMillis() >= GIVE_UP_MILLIS) {
        LOG.warn(
            "The changes of generation {} have a gap: {}", generation.id(), failure.getMessage());
        commit(generation, cursor, point, UNKNOWN);
      } else {
        // The head's next report tries again.
        dueMillis = now;
        endpoint.loop().after(RETRY_MILLIS, () -> isBusy = false);
      }
    }

    private void commit(
        ForestGeneration generation, Cursor cursor, RingCheckpoint point, FoldedChanges changes) {
      isBusy = true;
      failing = null;
      commit(cursor, updateTo(generation, cursor, point, changes));
    }

    @SuppressWarnings("ReferenceEquality") // Any other update has replaced the cursor.
    private void commit(Cursor expected, ChangeFeed.Update update) {
      var lacksRoom = new boolean[1];
      Consumer<NextControllerState> decision =
          next -> {
            ChangeFeed feed = next.feeds().get(update.view());
            if (feed != null
                && feed.cursor() == expected
                && next.metadata().forests().generation(ringEpoch).isPresent()) {
              lacksRoom[0] =
                  next.feedBytes() > 0 && next.feedBytes() + update.bytes() > ROUND_BYTES;
              if (!lacksRoom[0]) {
                next.change(update);
              }
            }
          };
      endpoint
          .loop()
          .when(
              rounds.apply(decision),
              _ -> {
                if (lacksRoom[0]) {
                  commit(expected, update);
                } else {
                  isBusy = false;
                  proceed();
                }
              },
              _ -> isBusy = false);
    }
  }

  private static boolean covers(Cursor cursor, RingCheckpoint point) {
    return ShardPositions.hasReached(cursor.positions(), point.positions());
  }

  private static ChangeFeed.Update updateTo(
      ForestGeneration generation, Cursor cursor, RingCheckpoint point, FoldedChanges changes) {
    boolean closes = point.watermark() > cursor.watermark();
    byte[] groups = changes.groups();
    List<StoredStep> steps = List.of();
    if (closes && groups == null) {
      steps = List.of(StoredStep.gap(cursor.watermark(), point.watermark(), Changes.Gap.OVERFLOW));
    } else if (closes && groups != null && (groups.length > 0 || changes.omitted() > 0)) {
      steps =
          List.of(
              new StoredStep(
                  cursor.watermark(), point.watermark(), null, groups, changes.omitted()));
    }
    var moved =
        new Cursor(
            generation.id(),
            generation.ringEpoch(),
            Math.max(cursor.watermark(), point.watermark()),
            point.positions(),
            closes ? new byte[0] : groups);
    return new ChangeFeed.Update(generation.forestId(), moved, false, steps);
  }
}
