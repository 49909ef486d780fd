package io.ringstream.ring.stage;

import io.ringstream.controller.protocol.ControllerMessages.ReportJournalLost;
import io.ringstream.forest.Stage;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.JournalChunk;
import io.ringstream.ring.protocol.RingMessages.RecoverJournal;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a stage to the start of its ring epoch, by replaying its journal. Missing or damaged
 * parts are fetched from the other replicas. It never gives up, because a replica that is out of
 * reach may come back. While it is stuck it tells the controller, which builds a replacement for
 * the forest meanwhile.
 */
final class StageRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StageRecovery.class);
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 200;
  private static final long STUCK_AFTER_MILLIS = 5_000;
  private static final long REPORT_EVERY_MILLIS = 1_000;

  private final RingContext context;
  private final ForestGeneration generation;
  private final int index;
  private final StageJournal journal;
  private final Stage stage;
  private final StageRunner runner;
  private final JournalOffset target;
  private final long startMillis;
  private JournalOffset reached = JournalOffset.EMPTY;
  private int failures;
  private long lastProgressMillis;
  private boolean warned;

  StageRecovery(
      RingContext context,
      ForestGeneration generation,
      int index,
      StageJournal journal,
      Stage stage,
      StageRunner runner) {
    this.context = context;
    this.generation = generation;
    this.index = index;
    this.journal = journal;
    this.stage = stage;
    this.runner = runner;
    this.target = generation.base().extent(index);
    this.startMillis = context.loop().nowMillis();
    this.lastProgressMillis = startMillis;
  }

  void start() {
    step(journal.holds(target));
    reportIfStuck();
  }

  private void step(boolean local) {
    if (runner.isClosed()) {
      return;
    }
    if (reached.equals(target)) {
      finish();
      return;
    }
    StageJournal.Frames frames =
        local ? journal.read(reached, target.bytes(), StageReplica.SLICE_BYTES) : null;
    List<Integer> sources = sources();
    if (frames != null && frames.bytes().length > 0) {
      replay(frames, true);
    } else if (!sources.isEmpty()) {
      journal.keep(reached);
      var request = new RecoverJournal(generation.id(), index, reached, target);
      int source = sources.get(Math.floorMod(failures, sources.size()));
      context
          .loop()
          .when(
              context.endpoint().peers().call(source, request, TIMEOUT_MILLIS),
              this::received,
              _ -> retry());
    }
  }

  private List<Integer> sources() {
    return generation.ring().assignment(index).followers().stream()
        .sorted(Comparator.comparing(node -> !context.metadataCache().ready().contains(node)))
        .toList();
  }

  private void received(JournalChunk copied) {
    StageJournal.Frames frames = copied.frames();
    if (runner.isClosed()) {
      return;
    }
    if (frames != null && frames.bytes().length > 0 && journal.appendCopied(frames)) {
      replay(frames, false);
    } else {
      retry();
    }
  }

  private void retry() {
    failures++;
    context.loop().after(RETRY_MILLIS, () -> step(false));
  }

  private void replay(StageJournal.Frames frames, boolean local) {
    if (!stage.replay(frames)) {
      throw new IllegalStateException("a journal has more blocks than its checkpoint");
    }
    reached = frames.end();
    lastProgressMillis = context.loop().nowMillis();
    context.loop().execute(() -> step(local));
  }

  private void finish() {
    journal.keep(target);
    runner.loaded(generation.base().isSealed(index));
    if (target.bytes() > 0) {
      LOG.info(
          "Stage {} of generation {} has loaded {} MiB of journal in {} ms",
          index,
          generation.id(),
          target.bytes() >> 20,
          context.loop().nowMillis() - startMillis);
    }
  }

  private void reportIfStuck() {
    if (runner.isClosed() || reached.equals(target)) {
      return;
    }
    if (context.loop().nowMillis() - lastProgressMillis >= STUCK_AFTER_MILLIS) {
      if (!warned) {
        warned = true;
        LOG.warn(
            "Stage {} of generation {} cannot be loaded: no usable copy of its journal is in reach",
            index,
            generation.id());
      }
      context
          .controller()
          .call(new ReportJournalLost(generation.ringEpochId()), REPORT_EVERY_MILLIS);
    }
    context.loop().after(REPORT_EVERY_MILLIS, this::reportIfStuck);
  }
}
