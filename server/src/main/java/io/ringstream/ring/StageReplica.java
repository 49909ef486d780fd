package io.ringstream.ring;

import io.ringstream.control.Vitals;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Stage;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.ring.RingMessages.Copied;
import io.ringstream.ring.RingMessages.Follow;
import io.ringstream.ring.RingMessages.Recover;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one stage's journal. The node either hosts the stage and writes the
 * journal, or follows the host. In both roles it syncs and scrubs the file.
 */
final class StageReplica {
  static final int SLICE_BYTES = 256 * 1024;

  private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);
  private static final long TICK_MILLIS = 100;

  /** Several parcels' worth: a follower asks once a round trip, and must outrun a busy builder. */
  private static final int FOLLOW_BYTES = 8 * SLICE_BYTES;

  private final Site site;
  private final int index;
  private final Journal journal;
  private final long scrubEveryMillis;
  private Generation generation;
  private Role role = new Idle();

  /** Grows when the journal changes hands or is truncated, so that earlier syncs do not count. */
  private int epoch;

  private boolean syncing;
  private long syncedBytes;
  private @Nullable Extent scrubbed;
  private long nextScrubMillis;

  private sealed interface Role {}

  /** Between the two steps of a new layout. */
  private record Idle() implements Role {}

  private record Hosting(StageRunner runner) implements Role {}

  private record Following(JournalFollower follower) implements Role {}

  private record Closed() implements Role {}

  StageReplica(Site site, Generation generation, int index, Duration scrubEvery) {
    this.site = site;
    this.index = index;
    this.journal = new Journal(site.folders().journal(generation.id(), index));
    this.generation = generation;
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = site.loop().nowMillis() + scrubEveryMillis;
    site.loop().execute(this::tick);
  }

  Optional<StageRunner> runner(LayoutId layout) {
    return role instanceof Hosting(StageRunner runner) && runner.layout().equals(layout)
        ? Optional.of(runner)
        : Optional.empty();
  }

  /** The first step of a new plan: frees the stage's memory, unless it can go on as it stands. */
  void release(Generation next, boolean hosts) {
    boolean sameLayout = next.layout() == generation.layout();
    generation = next;
    if (sameLayout) {
      return;
    }
    forgetProgress();
    if (hosts
        && role instanceof Hosting(StageRunner runner)
        && runner.stage().isPresent()
        && mayContinue(runner.layout().layout())) {
      var successor = new StageRunner(site, next, index, runner.close());
      successor.loaded(next.base().isSealed(index));
      role = new Hosting(successor);
    } else {
      stop();
      role = new Idle();
    }
  }

  /** The second step, once the memory of all stages that had to go is free. */
  void assume(boolean hosts) {
    if (role instanceof Idle && hosts) {
      // A node with more memory may have made it. It is then full here, and soon retires.
      int capacity = Math.max(site.stageCapacity(), generation.base().blocks(index));
      var stage = new Stage(index, capacity, journal);
      var runner = new StageRunner(site, generation, index, stage);
      role = new Hosting(runner);
      new StageRecovery(site, generation, index, journal, stage, runner).start();
    } else if (role instanceof Idle) {
      role =
          new Following(
              new JournalFollower(
                  site, generation, index, journal, this::forgetProgress, this::sync));
    }
    if (role instanceof Hosting(StageRunner runner)) {
      runner.forward();
    }
  }

  Optional<Vitals.Kept> report() {
    return isConfirmed()
        ? Optional.of(new Vitals.Kept(generation.layoutId(), index, syncedBytes))
        : Optional.empty();
  }

  Copied serve(Follow request) {
    StageRunner runner =
        runner(request.layout())
            .filter(here -> here.stage().isPresent())
            .orElseThrow(() -> PeerFailure.declined("the stage is not here"));
    Extent end = journal.end();
    boolean follows = journal.holds(request.from());
    Journal.Frames frames =
        follows ? journal.read(request.from(), end.bytes(), FOLLOW_BYTES) : null;
    if (!journal.holds(end)
        || (frames != null && frames.bytes().length == 0 && !frames.end().equals(end))) {
      runner.damaged("its journal is damaged");
      throw PeerFailure.declined("the journal is damaged");
    }
    boolean isCurrent = frames != null && frames.end().equals(end);
    return new Copied(frames, isCurrent, isCurrent && runner.stage().orElseThrow().isSealed());
  }

  Copied serve(Recover request) {
    return new Copied(
        journal.holds(request.target())
            ? journal.read(request.from(), request.target().bytes(), FOLLOW_BYTES)
            : null,
        false,
        false);
  }

  void close() {
    stop();
    role = new Closed();
    journal.close();
  }

  private void stop() {
    switch (role) {
      case Hosting(StageRunner runner) -> runner.close().close();
      case Following(JournalFollower follower) -> follower.close();
      case Idle _, Closed _ -> {}
    }
  }

  private boolean mayContinue(long earlierLayout) {
    Extent base = generation.base().extent(index);
    return generation.mayBeAhead(index, earlierLayout)
        ? journal.holds(base)
        : journal.end().equals(base);
  }

  private void forgetProgress() {
    epoch++;
    syncedBytes = 0;
    scrubbed = null;
  }

  /** Whether all of the journal is known to belong to the present layout. */
  private boolean isConfirmed() {
    return switch (role) {
      case Hosting(StageRunner runner) -> runner.stage().isPresent();
      case Following(JournalFollower follower) -> follower.isConfirmed();
      case Idle _, Closed _ -> false;
    };
  }

  private void tick() {
    if (role instanceof Closed) {
      return;
    }
    switch (role) {
      case Hosting(StageRunner runner) -> runner.export();
      case Following(JournalFollower follower) -> follower.poll();
      case Idle _, Closed _ -> {}
    }
    if (isConfirmed()) {
      sync();
      scrub();
    }
    site.loop().after(TICK_MILLIS, this::tick);
  }

  private void sync() {
    long bytes = journal.end().bytes();
    if (syncing || bytes == syncedBytes) {
      return;
    }
    int began = epoch;
    syncing = true;
    journal.flush();
    site.upkeep()
        .execute(
            () -> {
              journal.sync();
              site.loop()
                  .execute(
                      () -> {
                        syncing = false;
                        syncedBytes = began == epoch ? bytes : syncedBytes;
                      });
            });
  }

  private void scrub() {
    if (scrubbed == null && site.loop().nowMillis() >= nextScrubMillis) {
      scrubbed = Extent.EMPTY;
      nextScrubMillis = site.loop().nowMillis() + scrubEveryMillis;
    }
    if (scrubbed == null) {
      return;
    }
    Journal.Frames frames = journal.read(scrubbed, journal.end().bytes(), 2 * SLICE_BYTES);
    scrubbed = frames.bytes().length > 0 ? frames.end() : null;
    if (scrubbed != null || frames.end().equals(journal.end())) {
      return;
    }
    if (role instanceof Hosting(StageRunner runner)) {
      runner.damaged("its journal is damaged at byte " + frames.end().bytes());
    } else if (role instanceof Following(JournalFollower follower)) {
      LOG.warn(
          "The journal of stage {} is damaged at byte {}, and will be copied again",
          index,
          frames.end().bytes());
      follower.truncate(frames.end());
    }
  }
}
