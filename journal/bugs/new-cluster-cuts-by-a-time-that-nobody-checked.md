# A new cluster cut by a time that nobody had checked

**Found by:** a review of the documented limits.

**How it showed:** With all clocks ahead from the first start, a cut by `now` that sent no `Ringstream-Sent` dropped young links.

**Cause:** Such a cut was refused only after a gap. A time that had run steadily passed, though no outside clock had ever agreed with it.

**Fix:** It is refused until the time is confirmed. That alone would have broken every program that starts a local cluster and cuts at once. So `init` and `local start` write their own time into the founding permit, and a cluster that is founded at that time, by its own clocks, accepts such cuts. Schedules still wait for an admin. A permit that was made with `touch` vouches for nothing.

**Test:** `TimeGuardTest.aCutThatStatesNoTimeIsRefusedUntilTheFirstConfirmation` and `ClusterFounderTest.onlyAPermitWithTheNodesTimeVouchesForIt`.

**What remains:** If the operator's own clock is wrong in the same way, no clock that the cluster hears of is right.
