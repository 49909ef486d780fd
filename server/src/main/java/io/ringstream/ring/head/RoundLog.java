package io.ringstream.ring.head;

import io.ringstream.home.WindowOutcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums up the rounds of a busy or slow ring in the log, so that an operator sees which step is
 * slow.
 */
final class RoundLog {
  private static final Logger LOG = LoggerFactory.getLogger(RoundLog.class);
  private static final long EVERY_MILLIS = 10_000;
  private static final long MIN_LINKS = 1_000_000;
  private static final long SLOW_ROUND_MILLIS = 500;

  private final long generation;
  private final long sinceMillis;
  private long links;
  private long windows;
  private long requests;
  private long blocks;
  private long bundleBytes;
  private long rounds;
  private long roundMillis;
  private long claimMillis;
  private long bindMillis;
  private long resolveMillis;
  private long eraWaitMillis;
  private long ringWaitMillis;

  RoundLog(long generation, long sinceMillis) {
    this.generation = generation;
    this.sinceMillis = sinceMillis;
  }

  void windowEnded(long windowLinks, WindowOutcome outcome) {
    links += windowLinks;
    windows++;
    requests += outcome.requests();
    blocks += outcome.blocks();
    bundleBytes += outcome.bundleBytes();
  }

  void waited(long millis, RoundPlanner.Wait wait) {
    eraWaitMillis += wait == RoundPlanner.Wait.ERA ? millis : 0;
    ringWaitMillis += wait == RoundPlanner.Wait.RING ? millis : 0;
  }

  /** Returns the log for the next round. */
  RoundLog roundEnded(long beganMillis, long nowMillis, int era, WindowOutcome.StepMillis last) {
    rounds++;
    roundMillis += nowMillis - beganMillis;
    claimMillis += last.claim();
    bindMillis += last.bind();
    resolveMillis += last.resolve();
    if (nowMillis - sinceMillis < EVERY_MILLIS) {
      return this;
    }
    if (links >= MIN_LINKS
        || Math.max(roundMillis / rounds, eraWaitMillis + ringWaitMillis) >= SLOW_ROUND_MILLIS) {
      LOG.info(
          "Rounds of generation {}, now in era {}: {} links in {} ms, as {} rounds, {} windows, {} requests, {} blocks and {} bytes."
              + " A round took {} ms: {} to claim, {} to bind and {} to resolve. In all they waited {} ms for eras to end or retire, and {} for the ring.",
          generation,
          era,
          links,
          nowMillis - sinceMillis,
          rounds,
          windows,
          requests,
          blocks,
          bundleBytes,
          roundMillis / rounds,
          claimMillis / rounds,
          bindMillis / rounds,
          resolveMillis / rounds,
          eraWaitMillis,
          ringWaitMillis);
    }
    return new RoundLog(generation, nowMillis);
  }
}
