# Cutting a flood by hand made aging delete half of the real history

- **Found by:** an independent test of deletion
- **How it showed:** Between that cut's `done` and its purge, aging dropped 1,500 of 3,000 real links from a disk that was about
  to be empty.
- **Cause:** Aging waited for the purge of its own last cut only. It saw the small graph that was left, and the disk as it was
  before.
- **Fix:** The controller says that room is being freed (`FreedSpace`) until every node that is up has purged every done cut, and
  has had 3 s to measure its disk. Aging waits for that. Its cut is refused if another took effect since it looked, and cancelled
  if one takes effect while it waits in the queue. Cuts that drop under one link in 1,000 are ignored, so that they cannot stop
  aging.
- **Test:** Three tests in `PolicyUpdaterTest`, and `PolicyRunnerTest.agingWaitsWhileAnotherCutIsMakingRoom`.
- **Cost:** Aging begins 3 s after a purge or a change of controller.
