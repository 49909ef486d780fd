package io.ringstream.ring.stage;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.Stage;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.FetchJournal;
import io.ringstream.ring.protocol.RingMessages.JournalChunk;
import io.ringstream.ring.protocol.RingMessages.RecoverJournal;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one stage's journal. The node either hosts the stage and writes the
 * journal, or follows the host. In both roles it syncs and scrubs the file.
 */
public final class StageReplica {
  static final int SLICE_BYTES = 256 * 1024;

  private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);
  private static final long TICK_MILLIS = 100;

  /**
   * Enough for several ring messages: a follower asks once per round trip, and must keep ahead of a
   * busy builder.
   */
  private static final int FOLLOW_BYTES = 8 * SLICE_BYTES;

  private final RingContext context;
  private final int index;
  private final StageJournal journal;
  private final long scrubEveryMillis;
  private ForestGeneration generation;
  private Role role = new Idle();

  /** Grows when the journal changes hands or is truncated, so that earlier syncs do not count. */
  private int epoch;

  private boolean syncing;
  private long syncedBytes;
  private @Nullable JournalOffset scrubbed;
  private long nextScrubMillis;

  private sealed interface Role {}

  /** The role between {@link #release} and {@link #assume}. */
  private record Idle() implements Role {}

  private record Hosting(StageRunner runner) implements Role {}

  private record Following(JournalFollower follower) implements Role {}

  private record Closed() implements Role {}

  public StageReplica(
      RingContext context, ForestGeneration generation, int index, Duration scrubEvery) {
    this.context = context;
    this.index = index;
    this.journal = new StageJournal(context.folders().journal(generation.id(), index));
    this.generation = generation;
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = context.loop().nowMillis() + scrubEveryMillis;
    context.loop().execute(this::tick);
  }

  public Optional<StageRunner> runner(RingEpochId ringEpoch) {
    return role instanceof Hosting(StageRunner runner) && runner.ringEpoch().equals(ringEpoch)
        ? Optional.of(runner)
        : Optional.empty();
  }

  /**
   * The first step of a new metadata version: frees the stage's memory, unless the stage can
   * continue unchanged.
   */
  public void release(ForestGeneration next, boolean hosts) {
    boolean sameRingEpoch = next.ringEpoch() == generation.ringEpoch();
    generation = next;
    if (sameRingEpoch) {
      return;
    }
    forgetProgress();
    if (hosts
        && !next.directory().hasEras()
        && role instanceof Hosting(StageRunner runner)
        && runner.stage().isPresent()
        && mayContinue(runner.ringEpoch().ringEpoch())) {
      var successor = new StageRunner(context, next, index, runner.close());
      successor.loaded(next.base().isSealed(index));
      role = new Hosting(successor);
    } else {
      stop();
      role = new Idle();
    }
  }

  /** The second step: takes up the new role, once the memory of all released stages is free. */
  public void assume(boolean hosts) {
    if (role instanceof Idle && hosts) {
      // A node with more memory may have built the stage. It is then full here, and soon retires.
      HomeAssignment homes = generation.ring().homes();
      int capacity =
          homes != null
              ? homes.stageBlocks()
              : Math.max(context.stageCapacityOf(generation.id()), generation.base().blocks(index));
      var stage = new Stage(index, capacity, journal);
      var runner = new StageRunner(context, generation, index, stage);
      role = new Hosting(runner);
      new StageRecovery(context, generation, index, journal, stage, runner).start();
    } else if (role instanceof Idle) {
      role =
          new Following(
              new JournalFollower(
                  context, generation, index, journal, this::forgetProgress, this::sync));
    }
    if (role instanceof Hosting(StageRunner runner)) {
      runner.forward();
    }
  }

  public Optional<NodeReport.JournalStatus> report() {
    boolean isPaused =
        switch (role) {
          case Hosting(StageRunner runner) -> runner.isPaused();
          case Following(JournalFollower follower) -> follower.isPaused();
          case Idle _, Closed _ -> false;
        };
    long bytes = isConfirmed() ? syncedBytes : 0;
    return isConfirmed() || isPaused
        ? Optional.of(
            new NodeReport.JournalStatus(generation.ringEpochId(), index, bytes, isPaused))
        : Optional.empty();
  }

  public JournalChunk serve(FetchJournal request) {
    StageRunner runner =
        runner(request.ringEpoch())
            .filter(here -> here.stage().isPresent())
            .orElseThrow(() -> RpcException.declined("the stage is not here"));
    JournalOffset end = journal.end();
    boolean follows = journal.holds(request.from());
    StageJournal.Frames frames =
        follows ? journal.read(request.from(), end.bytes(), FOLLOW_BYTES) : null;
    if (!journal.holds(end)
        || (frames != null && frames.bytes().length == 0 && !frames.end().equals(end))) {
      runner.damaged("its journal is damaged");
      throw RpcException.declined("the journal is damaged");
    }
    boolean isCurrent = frames != null && frames.end().equals(end);
    return new JournalChunk(
        frames, isCurrent, isCurrent && runner.stage().orElseThrow().isSealed());
  }

  public JournalChunk serve(RecoverJournal request) {
    return new JournalChunk(
        journal.holds(request.target())
            ? journal.read(request.from(), request.target().bytes(), FOLLOW_BYTES)
            : null,
        false,
        false);
  }

  public void close() {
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

  private boolean mayContinue(long earlierRingEpoch) {
    JournalOffset base = generation.base().extent(index);
    return generation.mayBeAhead(index, earlierRingEpoch)
        ? journal.holds(base)
        : journal.end().equals(base);
  }

  private void forgetProgress() {
    epoch++;
    syncedBytes = 0;
    scrubbed = null;
  }

  /** Whether all of the journal is known to belong to the present ring epoch. */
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
      case Hosting(StageRunner runner) -> runner.tick();
      case Following(JournalFollower follower) -> follower.poll();
      case Idle _, Closed _ -> {}
    }
    if (isConfirmed()) {
      sync();
      scrub();
    }
    long restMillis = generation.restMillis(context.metadataCache().metadata());
    context.loop().after(Math.max(TICK_MILLIS, restMillis), this::tick);
  }

  private void sync() {
    long bytes = journal.end().bytes();
    // An era is never loaded from its journal.
    if (syncing || bytes == syncedBytes || generation.directory().hasEras()) {
      return;
    }
    int began = epoch;
    syncing = true;
    journal.flush();
    context
        .maintenance()
        .execute(
            () -> {
              journal.sync();
              context
                  .loop()
                  .execute(
                      () -> {
                        syncing = false;
                        syncedBytes = began == epoch ? bytes : syncedBytes;
                      });
            });
  }

  private void scrub() {
    if (scrubbed == null && context.loop().nowMillis() >= nextScrubMillis) {
      scrubbed = JournalOffset.EMPTY;
      journal.evict();
      nextScrubMillis = context.loop().nowMillis() + scrubEveryMillis;
    }
    if (scrubbed == null) {
      return;
    }
    StageJournal.Frames frames = journal.read(scrubbed, journal.end().bytes(), 2 * SLICE_BYTES);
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
