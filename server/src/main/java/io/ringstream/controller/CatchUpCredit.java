package io.ringstream.controller;

import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Limits ingest to two thirds of the speed of a job's generation, while that is behind. So a third
 * of its work always goes into its backlog, however much senders offer, and one that is fast enough
 * for that costs them nothing.
 *
 * <p>It applies only once the generation has passed the job's scope, so the cost of a cut's
 * predicate does not count. A generation that stands still throttles nobody.
 */
final class CatchUpCredit {
  private static final double SHARE_FOR_SENDERS = 2.0 / 3;

  /** The generation's first rounds are slow, and say little of its speed. */
  private static final long WARM_UP_MILLIS = 10_000;

  /** Its progress comes in steps of a round, and senders are to notice none of them. */
  private static final double SMOOTHING_MILLIS = 20_000;

  private static final long STANDS_AFTER_MILLIS = 3_000;

  /** Senders may save up this much time's credit, for the backlog that a pause leaves them with. */
  private static final long SAVINGS_MILLIS = 10_000;

  private static final long FIRST_SAVINGS_MILLIS = 1_000;

  private @Nullable Lag lag;

  long credit() {
    return lag == null ? IngestCredits.UNLIMITED : lag.credit;
  }

  /** Notes each committed state. */
  void committed(ControllerState state, HeadReportTracker rings, long nowMillis) {
    ClusterMetadata metadata = state.metadata();
    List<JobRecord> jobs = new JobQueue(metadata).nextToBuild();
    Optional<? extends ForestProgress> building =
        Optional.ofNullable(metadata.forests().building())
            .filter(_ -> !metadata.isReplacingForest() || metadata.wantsNewForest())
            .flatMap(rings::progress)
            .filter(ring -> jobs.stream().allMatch(job -> ring.hasReached(job.positions())));
    if (building.isEmpty()) {
      lag = null;
    } else {
      long saved = state.ledger().saved();
      long goal =
          rings.progress(metadata.forests().serving()).map(ForestProgress::fed).orElse(saved);
      observe(building.get().fed(), goal, saved, nowMillis);
    }
  }

  /** The generation has taken in {@code fed} links, and may take over at {@code goal}. */
  void observe(long fed, long goal, long saved, long nowMillis) {
    if (fed >= goal) {
      lag = null;
    } else if (lag == null) {
      lag = new Lag(fed, saved, nowMillis);
    } else {
      lag.noteProgress(fed, nowMillis);
      lag.noteSaved(saved, nowMillis);
    }
  }

  /** One unbroken time for which the generation is behind. */
  private static final class Lag {
    long credit = IngestCredits.UNLIMITED;
    private final long sinceMillis;
    private long fed;
    private long movedMillis;
    private long saved;
    private long savedMillis;
    private double recentLinks;
    private double recentMillis;
    private double allowance;

    Lag(long fed, long saved, long nowMillis) {
      this.sinceMillis = nowMillis;
      this.fed = fed;
      this.movedMillis = nowMillis;
      this.saved = saved;
      this.savedMillis = nowMillis;
    }

    /** Only the start of a standstill counts against its speed. */
    void noteProgress(long nowFed, long nowMillis) {
      if (nowFed > fed) {
        long millis = Math.min(STANDS_AFTER_MILLIS, nowMillis - movedMillis);
        double kept = Math.exp(-millis / SMOOTHING_MILLIS);
        recentLinks = recentLinks * kept + (nowFed - fed);
        recentMillis = recentMillis * kept + millis;
        movedMillis = nowMillis;
      }
      fed = nowFed;
    }

    void noteSaved(long nowSaved, long nowMillis) {
      double linksPerMilli = SHARE_FOR_SENDERS * recentLinks / Math.max(1, recentMillis);
      if (nowMillis - sinceMillis < WARM_UP_MILLIS
          || nowMillis - movedMillis >= STANDS_AFTER_MILLIS) {
        allowance = Math.max(allowance, linksPerMilli * FIRST_SAVINGS_MILLIS);
        credit = IngestCredits.UNLIMITED;
      } else {
        allowance += linksPerMilli * (nowMillis - savedMillis) - (nowSaved - saved);
        allowance = Math.min(allowance, linksPerMilli * SAVINGS_MILLIS);
        credit = (long) Math.max(0, allowance);
      }
      saved = nowSaved;
      savedMillis = nowMillis;
    }
  }
}
