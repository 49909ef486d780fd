# Changing a watch in a view that was being built lost its alerts

**Found by:** an independent test of watches.

**How it showed:** A name that was connected to its target left the watch before the view was ready. The request got 200, the name never alerted, and the audit log said nothing.

**Cause:** A watch counted as checked whenever its view gave no answers.

**Fix:** The change gets 503 until the view is ready and the watch is checked. It is refused at once, so that it holds up no other change. `--abandon-alerts` removes such a watch, and is audited. In a failed view the change goes through, and is audited too. [The decision](../watched-views.md) has the alternatives.

**Test:** `WatchedViewsTest.aNameLeavesTheWatchOnlyOnceTheViewIsReady` and `aFailedViewHoldsUpNothingAndTheAuditLogSaysWhatWasNotChecked`.

**Cost:** To drop a view that is still being built, its watches have to be removed with `--abandon-alerts`.
