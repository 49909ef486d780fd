package io.ringstream.watch;

import static io.ringstream.watch.LogEntries.NAMES_PER_ENTRY;
import static java.util.Objects.requireNonNull;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.GroupLookup.SearchedStages;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the watches with targets against one forest, one pass at a time, and commits what it
 * finds. It runs a pass whenever the graph or the watches have changed, and is idle otherwise.
 */
public final class WatchEvaluator implements WatchProgress {
  private static final long MIN_INTERVAL_MILLIS = 100;

  /** Bounds what watches cost the ring: 100,000 groups are looked up every 800 ms at most. */
  private static final int GROUPS_PER_MILLI = 125;

  /**
   * The same for names that have never been seen: 100,000 are searched for every 500 ms at most.
   */
  private static final int UNKNOWN_NAMES_PER_MILLI = 200;

  /** After a slower pass, a short list skips the search, which costs two more round trips. */
  private static final long SLOW_PASS_MILLIS = 1_000;

  private final WatchLog log;
  private final GroupLookup lookup;
  private final WatchProgress patterns;
  private final EventLoop loop;
  private final InstantSource calendar;
  private Map<String, WatchMatcher> matchers = Map.of();
  private Checked checked = new Checked(-1, -1, false);

  /** By a watch's revision, a watermark up to which each of its matches has a committed alert. */
  private Map<Long, Long> checkedThrough = Map.of();

  /** No name that the matchers have as unknown is in these stages. */
  private SearchedStages searched = SearchedStages.NONE;

  private long currentAtMillis;
  private long nextPassMillis = Long.MIN_VALUE;
  private long hurryThrough = -1;
  private boolean running;

  /** The running pass, until its lookups have ended. */
  private @Nullable Started lookingUp;

  private long startedMillis;
  private boolean ringIsSlow;
  private boolean idle;
  private boolean timerIsSet;

  /**
   * The last pass whose findings have all been committed.
   *
   * @param revision that of the {@link WatchState} which it checked
   * @param watermark the lowest among its answers
   * @param exact all its answers had that watermark, so it missed nothing
   */
  private record Checked(long revision, long watermark, boolean exact) {}

  private record Started(WatchLog.View view, WatchLookupPass pass) {}

  /** {@code patterns} says how far the links have been searched for what patterns match. */
  public WatchEvaluator(
      WatchLog log,
      GroupLookup lookup,
      WatchProgress patterns,
      EventLoop loop,
      InstantSource calendar) {
    this.patterns = patterns;
    this.log = log;
    this.lookup = lookup;
    this.loop = loop;
    this.calendar = calendar;
    this.currentAtMillis = loop.nowMillis();
  }

  /** Whether every name that matches these watches at that watermark has a committed alert. */
  boolean hasChecked(WatchState state, long watermark) {
    return state.watches().isEmpty()
        || (checked.revision() == state.revision()
            && checked.exact()
            && checked.watermark() >= watermark);
  }

  @Override
  public boolean hasChecked(StoredWatch watch, long watermark) {
    return checkedThrough.getOrDefault(watch.revision(), -1L) >= watermark;
  }

  /**
   * Starts the next pass without a pause. It gives up an older pass only if one has ended since it
   * last did, so that frequent callers cannot keep every pass from ending.
   */
  @Override
  public void expedite(long watermark) {
    nextPassMillis = Long.MIN_VALUE;
    hurry(checked.watermark() >= hurryThrough ? watermark : hurryThrough);
  }

  /** Whether these watches have each entity that their patterns match at that watermark. */
  boolean hasAllNames(WatchState state, long watermark) {
    return state.watches().values().stream()
        .allMatch(it -> !it.seeksEntities() || patterns.hasChecked(it, watermark));
  }

  void hurryNames(WatchState state, long watermark) {
    if (!hasAllNames(state, watermark)) {
      patterns.expedite(watermark);
    }
  }

  /** How long there has been something to check without any pass being completed. */
  public long stalledMillis() {
    return idle || isCurrent(log.view()) ? 0 : loop.nowMillis() - currentAtMillis;
  }

  /** Runs passes without a pause until one has all its answers at that watermark or beyond. */
  void hurry(long watermark) {
    hurryThrough = watermark;
    loop.execute(this::wake);
  }

  /** Starts a pass if one is due. Call it after every commit. */
  public void wake() {
    WatchLog.View view = log.view();
    if (lookingUp != null && isOutdated(lookingUp, view)) {
      lookingUp.pass().abandon();
      lookingUp = null;
      running = false;
    }
    if (running || log.hasEnded()) {
      return;
    }
    if (idle) {
      currentAtMillis = loop.nowMillis();
    }
    idle = isCurrent(view);
    if (idle) {
      matchers = view.state().watches().isEmpty() ? Map.of() : matchers;
    } else if (loop.nowMillis() >= nextPassMillis || checked.watermark() < hurryThrough) {
      start(view);
    } else if (!timerIsSet) {
      timerIsSet = true;
      loop.after(
          nextPassMillis - loop.nowMillis(),
          () -> {
            timerIsSet = false;
            wake();
          });
    }
  }

  /** Its ring's head may be a silent machine, or a switch needs a pass at a newer watermark. */
  private boolean isOutdated(Started started, WatchLog.View now) {
    return started.view().generation() != now.generation()
        || started.view().ringEpoch() != now.ringEpoch()
        || (started.pass().beganBefore(hurryThrough) && now.watermark() >= hurryThrough);
  }

  private boolean isCurrent(WatchLog.View view) {
    return hasChecked(view.state(), view.watermark());
  }

  private void start(WatchLog.View view) {
    var pass = new WatchLookupPass(view.generation(), view.watermark());
    var next = new HashMap<String, WatchMatcher>();
    for (StoredWatch watch : view.state().watches().values()) {
      WatchMatcher matcher = matchers.get(watch.id());
      if (matcher == null || !matcher.isFor(watch, view.generation())) {
        matcher = new WatchMatcher(watch, view.key(), view.generation());
        searched = SearchedStages.NONE;
      }
      matcher.ask(pass);
      next.put(watch.id(), matcher);
    }
    matchers = next;
    running = true;
    int costMillis =
        pass.groups() / GROUPS_PER_MILLI + pass.unknownNames() / UNKNOWN_NAMES_PER_MILLI;
    nextPassMillis = loop.nowMillis() + Math.max(MIN_INTERVAL_MILLIS, costMillis);
    if (ringIsSlow || checked.watermark() < hurryThrough) {
      pass.hurry();
    }
    lookingUp = new Started(view, pass);
    startedMillis = loop.nowMillis();
    loop.when(
        pass.run(lookup, searched),
        _ -> lookedUp(view, pass, true),
        _ -> lookedUp(view, pass, false));
  }

  private void lookedUp(WatchLog.View view, WatchLookupPass pass, boolean succeeded) {
    if (pass.isAbandoned()) {
      return;
    }
    lookingUp = null;
    ringIsSlow = !succeeded || loop.nowMillis() - startedMillis > SLOW_PASS_MILLIS;
    if (succeeded) {
      loop.when(commit(view, pass), _ -> finish(view, pass), _ -> retry());
    } else {
      retry();
    }
  }

  private CompletableFuture<?> commit(WatchLog.View view, WatchLookupPass pass) {
    var entries = new LogEntries();
    long now = calendar.millis();
    for (StoredWatch watch : view.state().watches().values()) {
      WatchMatcher.Findings found =
          requireNonNull(matchers.get(watch.id())).read(pass, watch.alertedNames());
      for (int from = 0; from < found.ended().length; from += NAMES_PER_ENTRY) {
        int[] ended = slice(found.ended(), from);
        entries.add(
            new WatchLogRecord.Unmatched(watch.id(), watch.revision(), ended), ended.length);
      }
      for (int from = 0; from < found.matched().length; from += NAMES_PER_ENTRY) {
        int[] matched = slice(found.matched(), from);
        entries.add(
            new WatchLogRecord.Matched(
                watch.id(),
                watch.revision(),
                matched,
                slice(found.targets(), from),
                pass.highestWatermark(),
                now,
                log.doubtfulMillis()),
            matched.length);
      }
    }
    return entries.commit(log, (change, state) -> updated(change, view.state(), state));
  }

  /**
   * A watch may have been set again during the pass, which must not cost its names their alerts.
   */
  private static WatchLogRecord updated(WatchLogRecord finding, WatchState then, WatchState now) {
    if (finding instanceof WatchLogRecord.Matched matched) {
      StoredWatch watch = now.watches().get(matched.id());
      if (watch != null && watch.revision() != matched.revision()) {
        return watch.adopt(matched, requireNonNull(then.watches().get(watch.id())).lists());
      }
    }
    return finding;
  }

  private void finish(WatchLog.View view, WatchLookupPass pass) {
    checked = new Checked(view.state().revision(), pass.lowestWatermark(), pass.isAtOneWatermark());
    checkedThrough =
        matchers.values().stream()
            .collect(Collectors.toMap(WatchMatcher::revision, WatchMatcher::checkedThrough));
    searched = pass.searched();
    currentAtMillis = loop.nowMillis();
    running = false;
    wake();
  }

  private void retry() {
    loop.after(
        MIN_INTERVAL_MILLIS,
        () -> {
          running = false;
          wake();
        });
  }

  private static int[] slice(int[] all, int from) {
    return Arrays.copyOfRange(all, from, Math.min(all.length, from + NAMES_PER_ENTRY));
  }
}
