package io.ringstream.watch;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.GroupCheck.Finding;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link GroupCheck} on one forest, a pass at a time, and commits what it finds. It is
 * idle while neither the graph nor the watches change. A pass starts from the committed state
 * alone, so a failed one, or a new leader, needs no repair.
 */
public final class GroupWatchEvaluator implements WatchProgress {
  private static final long RETRY_MILLIS = 100;

  /** An alert with a long name takes as much of a log entry as this many names of other watches. */
  private static final int NAMES_PER_ALERT = 12;

  private final WatchLog log;
  private final GroupCheck check;
  private final EventLoop loop;
  private final InstantSource calendar;

  /** By a watch's revision, a watermark at which it has no alert due. */
  private Map<Long, Long> checkedThrough = Map.of();

  /** The same, from the last pass that left none of its names out. */
  private Map<Long, Long> settledThrough = Map.of();

  /** By a watch's revision, the watermark through which it is to be settled. */
  private final Map<Long, Long> toSettle = new HashMap<>();

  private @Nullable WatchState listed;
  private List<StoredWatch> watches = List.of();

  /** What the running pass began with, until its lookups have ended. */
  private WatchLog.@Nullable View lookingUp;

  private boolean committing;
  private long hurryThrough = -1;
  private long pauseUntilMillis = Long.MIN_VALUE;
  private long retryAtMillis = Long.MIN_VALUE;
  private long repeatAtMillis = WatchLists.NEVER;
  private long timerMillis = WatchLists.NEVER;
  private long dueSinceMillis = WatchLists.NEVER;

  /** The log's state must have only that forest's watches on groups. */
  public GroupWatchEvaluator(
      WatchLog log, GroupCheck check, EventLoop loop, InstantSource calendar) {
    this.log = log;
    this.check = check;
    this.loop = loop;
    this.calendar = calendar;
  }

  @Override
  public boolean hasChecked(StoredWatch watch, long watermark) {
    return checkedThrough.getOrDefault(watch.revision(), -1L) >= watermark;
  }

  @Override
  public void expedite(long watermark) {
    hurryThrough = Math.max(hurryThrough, watermark);
    loop.execute(this::wake);
  }

  @Override
  public boolean hasSettled(StoredWatch watch, long watermark) {
    return settledThrough.getOrDefault(watch.revision(), -1L) >= watermark;
  }

  @Override
  public void settle(StoredWatch watch, long watermark) {
    GroupRule rule = watch.lists().groups();
    if (rule != null && check.isFor(rule)) {
      toSettle.merge(watch.revision(), watermark, Math::max);
      expedite(watermark);
    }
  }

  /** How long there has been something to check without any pass being completed. */
  public long stalledMillis() {
    return dueSinceMillis == WatchLists.NEVER ? 0 : loop.nowMillis() - dueSinceMillis;
  }

  /** Starts a pass if one is due. Call it after every commit. */
  public void wake() {
    WatchLog.View view = log.view();
    if (lookingUp != null
        && (lookingUp.generation() != view.generation()
            || lookingUp.ringEpoch() != view.ringEpoch())) {
      // The old ring's head may be a silent machine.
      lookingUp = null;
    }
    if (lookingUp != null || committing || log.hasEnded()) {
      return;
    }
    if (view.state() != listed) {
      listed = view.state();
      watches =
          listed.watches().values().stream()
              .filter(it -> it.lists().groups() != null && check.isFor(it.lists().groups()))
              .toList();
    }
    long startMillis = nextStartMillis(view.watermark());
    if (startMillis <= loop.nowMillis()) {
      dueSinceMillis = Math.min(dueSinceMillis, loop.nowMillis());
      start(view);
    } else if (watches.isEmpty()) {
      dueSinceMillis = WatchLists.NEVER;
    } else if (startMillis < timerMillis) {
      timerMillis = startMillis;
      loop.after(
          startMillis - loop.nowMillis(),
          () -> {
            timerMillis = timerMillis == startMillis ? WatchLists.NEVER : timerMillis;
            wake();
          });
    }
  }

  private long nextStartMillis(long watermark) {
    if (watches.isEmpty()) {
      return WatchLists.NEVER;
    } else if (watches.stream().anyMatch(watch -> mustSettle(watch, watermark))) {
      return retryAtMillis;
    } else if (hasCheckedAll(watermark)) {
      return Math.max(pauseUntilMillis, repeatAtMillis);
    }
    return hasCheckedAll(Math.max(0, hurryThrough)) ? pauseUntilMillis : retryAtMillis;
  }

  /** Once the forest has reached that watermark, one pass does it. */
  private boolean mustSettle(StoredWatch watch, long reached) {
    Long wanted = toSettle.get(watch.revision());
    return wanted != null && wanted <= reached && !hasSettled(watch, wanted);
  }

  private boolean hasCheckedAll(long watermark) {
    return watches.stream().allMatch(watch -> hasChecked(watch, watermark));
  }

  private void start(WatchLog.View view) {
    long startedMillis = loop.nowMillis();
    lookingUp = view;
    Set<Long> hurried =
        watches.stream()
            .filter(watch -> mustSettle(watch, view.watermark()))
            .map(StoredWatch::revision)
            .collect(Collectors.toSet());
    toSettle.keySet().retainAll(watches.stream().map(StoredWatch::revision).toList());
    loop.when(
        check.run(watches, watch -> !hurried.contains(watch.revision()), view, calendar.millis()),
        findings -> {
          if (lookingUp == view) {
            lookingUp = null;
            commit(findings, startedMillis);
          }
        },
        _ -> {
          if (lookingUp == view) {
            lookingUp = null;
            retry();
          }
        });
  }

  private void commit(List<Finding> findings, long startedMillis) {
    var entries = new LogEntries();
    var through = new HashMap<Long, Long>();
    var settled = new HashMap<Long, Long>();
    for (Finding found : findings) {
      StoredWatch watch = found.watch();
      through.put(watch.revision(), found.checkedThrough());
      settled.put(
          watch.revision(),
          Math.max(
              settledThrough.getOrDefault(watch.revision(), -1L),
              check.leftSomeOut(found) ? -1 : found.checkedThrough()));
      if (!found.news().isEmpty()
          || !found.marks().equals(watch.groupProgress().marks())
          || found.limited() != watch.groupProgress().limited()) {
        entries.add(
            new WatchLogRecord.GroupsSeen(
                watch.id(),
                watch.revision(),
                watch.lastAlert(),
                found.news(),
                found.marks(),
                found.limited(),
                found.watermark(),
                calendar.millis()),
            NAMES_PER_ALERT * found.news().size() + found.marks().size());
      }
    }
    long repeatIn = findings.stream().mapToLong(Finding::repeatInMillis).min().orElseThrow();
    pauseUntilMillis = loop.nowMillis() + check.pauseMillis(loop.nowMillis() - startedMillis);
    committing = true;
    loop.when(
        entries.commit(log, (change, _) -> change),
        _ -> {
          committing = false;
          checkedThrough = through;
          settledThrough = settled;
          repeatAtMillis = repeatIn == WatchLists.NEVER ? repeatIn : startedMillis + repeatIn;
          dueSinceMillis = WatchLists.NEVER;
          wake();
        },
        _ -> {
          committing = false;
          retry();
        });
  }

  private void retry() {
    retryAtMillis = loop.nowMillis() + RETRY_MILLIS;
    pauseUntilMillis = retryAtMillis;
    wake();
  }
}
