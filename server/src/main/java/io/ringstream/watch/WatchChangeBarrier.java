package io.ringstream.watch;

import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one change to a watch may be committed, so that it loses no alert.
 *
 * <p>A change that only adds needs nothing, because whatever matched before still matches. One that
 * takes a name or a target away waits until the old lists have been checked up to the watermark at
 * which the change arrived. If targets go, the names that have alerted are also checked against the
 * new ones. Those that do not match are freed to alert again, by the entry that makes the change.
 *
 * <p>Both checks read watermarks between the request's arrival and its commit, so the change takes
 * effect at one of those, and acknowledgements need not wait for it.
 */
public final class WatchChangeBarrier {
  /** A change that cannot be checked must not take effect long after its client has given up. */
  static final long TIMEOUT_MILLIS = 10_000;

  private static final long POLL_MILLIS = 10;
  private static final long RETRY_MILLIS = 100;

  private final String id;
  private final @Nullable WatchLists stated;
  private final WatchLog log;
  private final WatchProgress evaluator;
  private final GroupLookup lookup;
  private final EventLoop loop;
  private final long watermark;
  private final long deadlineMillis;
  private @Nullable Comparison comparison;

  /**
   * The change, against one revision of the watch and in one generation.
   *
   * @param next the new lists, with the names that they take over from that revision
   * @param narrows a name may match the old lists and not the new ones
   * @param newTargets matches the new lists, if an alerted name may not match them
   */
  private record Comparison(
      long revision,
      long generation,
      @Nullable WatchLists next,
      boolean narrows,
      @Nullable WatchMatcher newTargets) {}

  /** Call it as the request arrives. {@code next} is null if the watch is to be removed. */
  public WatchChangeBarrier(
      String id,
      @Nullable WatchLists next,
      WatchLog log,
      WatchProgress evaluator,
      GroupLookup lookup,
      EventLoop loop) {
    this.id = id;
    this.stated = next;
    this.log = log;
    this.evaluator = evaluator;
    this.lookup = lookup;
    this.loop = loop;
    this.watermark = log.view().newestWatermark();
    this.deadlineMillis = loop.nowMillis() + TIMEOUT_MILLIS;
  }

  /**
   * If the change may be made to that state, the records that must follow it in the same entry.
   *
   * @param generation the one that serves the forest of the new lists
   */
  public Optional<List<WatchLogRecord>> permit(WatchState state, long generation) {
    StoredWatch watch = state.watches().get(id);
    if (watch == null) {
      return Optional.of(List.of());
    }
    Comparison change = compare(watch, generation);
    WatchLists next = change.next();
    if (!inDoubt(watch, change).isEmpty()
        || (change.narrows() && !evaluator.hasSettled(watch, watermark))) {
      return Optional.empty();
    } else if (next == null || change.newTargets() == null) {
      return Optional.of(List.of());
    }
    BitSet ended = watch.alertedAmong(next.a());
    // An alert that a name was seen does not say that it is connected.
    if (!watch.lists().readsLinks()) {
      ended.and(change.newTargets().unmatched());
    }
    return Optional.of(List.of(new WatchLogRecord.EndedByJob(Map.of(id, ended.toLongArray()))));
  }

  /** Whether the committed state has a {@link #permit}. */
  public boolean isOpen() {
    WatchLog.View view = log.view();
    return permit(view.state(), view.generation()).isPresent();
  }

  /** Makes the checks. It completes when the barrier {@link #isOpen}. */
  public CompletableFuture<?> check() {
    var done = new CompletableFuture<Boolean>();
    step(done);
    return done;
  }

  private void step(CompletableFuture<Boolean> done) {
    WatchLog.View view = log.view();
    StoredWatch watch = view.state().watches().get(id);
    if (watch == null || isOpen()) {
      done.complete(true);
      return;
    } else if (evaluator.awaitsView(watch)) {
      done.completeExceptionally(
          Refusal.unavailable(
              "The view %s is not ready, so this change could lose an alert. Send it again when the view is ready, or remove the watch with --abandon-alerts."
                  .formatted(watch.lists().view())));
      return;
    } else if (isOverdue()) {
      done.completeExceptionally(
          Refusal.unavailable(
              "The watch could not be checked against the newest links, so this change could lose an alert. Send it again."));
      return;
    }
    Comparison change = compare(watch, view.generation());
    BitSet inDoubt = inDoubt(watch, change);
    if (change.newTargets() == null || inDoubt.isEmpty()) {
      awaitEvaluator(watch, () -> step(done));
    } else {
      lookUp(change.newTargets(), inDoubt, view, () -> step(done));
    }
  }

  private void awaitEvaluator(StoredWatch watch, Runnable then) {
    if (evaluator.hasSettled(watch, watermark) || isOverdue()) {
      then.run();
    } else {
      evaluator.settle(watch, watermark);
      loop.after(POLL_MILLIS, () -> awaitEvaluator(watch, then));
    }
  }

  private boolean isOverdue() {
    return loop.nowMillis() >= deadlineMillis || log.hasEnded();
  }

  /** Runs {@code then} once: after the lookups, or at the deadline if the ring is silent. */
  private void lookUp(WatchMatcher matcher, BitSet names, WatchLog.View view, Runnable then) {
    var pass = new WatchLookupPass(view.generation(), view.watermark());
    matcher.askAmong(names, pass);
    pass.hurry();
    var answered = new CompletableFuture<Boolean>();
    loop.when(
        pass.run(lookup, GroupLookup.SearchedStages.NONE),
        _ -> answered.complete(true),
        _ -> loop.after(RETRY_MILLIS, () -> answered.complete(false)));
    loop.after(deadlineMillis - loop.nowMillis(), () -> answered.complete(false));
    loop.when(
        answered,
        succeeded -> {
          if (succeeded) {
            matcher.read(pass, new BitSet());
          }
          pass.abandon();
          then.run();
        },
        _ -> {});
  }

  /** The names that have alerted, as indexes into the new list, whose match may or may not end. */
  private BitSet inDoubt(StoredWatch watch, Comparison change) {
    WatchLists next = change.next();
    if (next == null || change.newTargets() == null) {
      return new BitSet();
    }
    BitSet names = watch.alertedAmong(next.a());
    names.and(change.newTargets().inDoubtAt(watermark));
    return names;
  }

  private Comparison compare(StoredWatch watch, long generation) {
    if (comparison == null
        || comparison.revision() != watch.revision()
        || comparison.generation() != generation) {
      WatchLists next = stated == null ? null : stated.replacing(watch);
      boolean keepsTargets = next != null && next.keepsTargetsOf(watch.lists());
      comparison =
          new Comparison(
              watch.revision(),
              generation,
              next,
              next == null || !next.covers(watch.lists()),
              next == null || keepsTargets
                  ? null
                  : new WatchMatcher(next, watch.revision(), log.view().key(), generation));
    }
    return comparison;
  }
}
