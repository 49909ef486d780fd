package io.ringstream.controller;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.ChangedGroupCheck;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.GroupWatchEvaluator;
import io.ringstream.watch.LargeGroupCheck;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLog;
import io.ringstream.watch.WatchProgress;
import java.time.InstantSource;

/** One forest's evaluators for watches on groups. A slow listing thus delays no other watch. */
record GroupWatchEvaluators(GroupWatchEvaluator changed, GroupWatchEvaluator large)
    implements WatchProgress {

  GroupWatchEvaluators(WatchLog log, GroupLookup lookup, EventLoop loop, InstantSource calendar) {
    this(
        new GroupWatchEvaluator(log, new ChangedGroupCheck(lookup), loop, calendar),
        new GroupWatchEvaluator(log, new LargeGroupCheck(lookup), loop, calendar));
  }

  @Override
  public boolean hasChecked(StoredWatch watch, long watermark) {
    return changed.hasChecked(watch, watermark) || large.hasChecked(watch, watermark);
  }

  @Override
  public void expedite(long watermark) {
    changed.expedite(watermark);
    large.expedite(watermark);
  }

  @Override
  public boolean hasSettled(StoredWatch watch, long watermark) {
    return changed.hasSettled(watch, watermark) || large.hasSettled(watch, watermark);
  }

  @Override
  public void settle(StoredWatch watch, long watermark) {
    changed.settle(watch, watermark);
    large.settle(watch, watermark);
  }

  long stalledMillis() {
    return Math.max(changed.stalledMillis(), large.stalledMillis());
  }

  void wake() {
    changed.wake();
    large.wake();
  }
}
