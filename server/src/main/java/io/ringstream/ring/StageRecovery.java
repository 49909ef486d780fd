package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Lost;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Stage;
import io.ringstream.plan.Generation;
import io.ringstream.ring.RingMessages.Copied;
import io.ringstream.ring.RingMessages.Recover;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stage to where its layout starts, by replaying its journal. What this node lacks of
 * that, or has only damaged, comes from the other replicas. It never gives up, because a replica
 * that is out of reach may come back. While it is stuck it tells control, which builds a
 * replacement for the forest meanwhile.
 */
final class StageRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StageRecovery.class);
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 200;
  private static final long STUCK_AFTER_MILLIS = 5_000;
  private static final long REPORT_EVERY_MILLIS = 1_000;

  private final Site site;
  private final Generation generation;
  private final int index;
  private final Journal journal;
  private final Stage stage;
  private final StageRunner runner;
  private final Extent target;
  private final long startMillis;
  private Extent reached = Extent.EMPTY;
  private int failures;
  private long lastProgressMillis;
  private boolean warned;

  StageRecovery(
      Site site,
      Generation generation,
      int index,
      Journal journal,
      Stage stage,
      StageRunner runner) {
    this.site = site;
    this.generation = generation;
    this.index = index;
    this.journal = journal;
    this.stage = stage;
    this.runner = runner;
    this.target = generation.base().extent(index);
    this.startMillis = site.loop().nowMillis();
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
    Journal.Frames frames =
        local ? journal.read(reached, target.bytes(), StageReplica.SLICE_BYTES) : null;
    List<Integer> sources = sources();
    if (frames != null && frames.bytes().length > 0) {
      replay(frames, true);
    } else if (!sources.isEmpty()) {
      journal.keep(reached);
      var request = new Recover(generation.id(), index, reached, target);
      int source = sources.get(Math.floorMod(failures, sources.size()));
      site.loop()
          .when(
              site.endpoint().peers().call(source, request, TIMEOUT_MILLIS),
              this::received,
              _ -> retry());
    }
  }

  private List<Integer> sources() {
    return generation.ring().post(index).keepers().stream()
        .sorted(Comparator.comparing(node -> !site.briefing().ready().contains(node)))
        .toList();
  }

  private void received(Copied copied) {
    Journal.Frames frames = copied.frames();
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
    site.loop().after(RETRY_MILLIS, () -> step(false));
  }

  private void replay(Journal.Frames frames, boolean local) {
    // No question is answered until the stage is loaded.
    Runnable stepBack = site.loop().goFirst();
    boolean fitted = stage.replay(frames);
    stepBack.run();
    if (!fitted) {
      throw new IllegalStateException("a journal has more blocks than its checkpoint");
    }
    reached = frames.end();
    lastProgressMillis = site.loop().nowMillis();
    site.loop().execute(() -> step(local));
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
          site.loop().nowMillis() - startMillis);
    }
  }

  private void reportIfStuck() {
    if (runner.isClosed() || reached.equals(target)) {
      return;
    }
    if (site.loop().nowMillis() - lastProgressMillis >= STUCK_AFTER_MILLIS) {
      if (!warned) {
        warned = true;
        LOG.warn(
            "Stage {} of generation {} cannot be loaded: no usable copy of its journal is in reach",
            index,
            generation.id());
      }
      site.control().call(new Lost(generation.layoutId()), REPORT_EVERY_MILLIS);
    }
    site.loop().after(REPORT_EVERY_MILLIS, this::reportIfStuck);
  }
}
