# Removing a watch lost its due alerts once a job had waited for two minutes

**Found by:** a review of the fix for alerts that a cut hid.

**How it showed:** While the forest gave no answers and a job waited, any removal of a watch succeeded without its last check. A script that
replaces feeds could do that, and only the audit log told.

**Cause:** The controller took every removal in that state for the operator's decision to let the job go ahead.

**Fix:** A removal always waits for its check, and gets 503 until then. Only `abandon_alerts=true` (`watch remove --abandon-alerts`) skips it, and only in that state.

The option cannot go. On full disks the forest cannot take in the newest links, and only a cut makes room. A check of the graph before that cut needs the room,
and the cut deletes the links that the check needs. So either the cut waits for more disk, or the check is given up, and a person must choose.

**Test:** `WatchCoordinatorTest.aWatchThatHoldsUpAJobIsRemovedUncheckedOnlyOnExplicitOrder`.

**Cost:** A new parameter, and a field in a message between nodes.
