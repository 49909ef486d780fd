package io.ringstream.ring.stage;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.Stage;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.ring.protocol.RingContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A stage that this node hosts during one ring epoch, and the scrub of its journal. The journal is
 * never synced, because the next host is fed from the start.
 */
public final class HostedStage {
  private static final int SCRUB_BYTES_PER_TICK = 512 * 1024;
  private static final long TICK_MILLIS = 100;

  private final RingContext context;
  private final int index;
  private final StageAssignment assignment;
  private final StageJournal journal;
  private final StageRunner runner;
  private final long scrubEveryMillis;
  private @Nullable JournalOffset scrubbed;
  private long nextScrubMillis;

  public HostedStage(
      RingContext context, ForestGeneration generation, int index, Duration scrubEvery) {
    this.context = context;
    this.index = index;
    this.assignment = generation.ring().assignment(index);
    this.journal = new StageJournal(context.folders().journal(generation.id(), index));
    journal.keep(JournalOffset.EMPTY);
    int capacity = requireNonNull(generation.ring().homes()).stageBlocks();
    this.runner = new StageRunner(context, generation, index, new Stage(index, capacity, journal));
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = context.loop().nowMillis() + ScrubSchedule.firstDelayMillis(scrubEvery);
    context.loop().execute(this::tick);
  }

  public StageAssignment assignment() {
    return assignment;
  }

  public StageRunner runner() {
    return runner;
  }

  public NodeReport.JournalStatus report() {
    return new NodeReport.JournalStatus(runner.ringEpoch(), index, runner.isPaused());
  }

  public void close() {
    runner.close();
    journal.close();
  }

  private void tick() {
    if (runner.isClosed()) {
      return;
    }
    runner.tick();
    if (runner.stage().isPresent()) {
      scrub();
    }
    context.loop().after(TICK_MILLIS, this::tick);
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
    StageJournal.Frames frames =
        journal.read(scrubbed, journal.end().bytes(), SCRUB_BYTES_PER_TICK);
    scrubbed = frames.bytes().length > 0 ? frames.end() : null;
    if (scrubbed == null && !frames.end().equals(journal.end())) {
      runner.damaged("its journal is damaged at byte " + frames.end().bytes());
    }
  }
}
