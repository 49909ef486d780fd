# After a restore, a reader that resumed with its last number passed over new alerts

**Found by:** an independent test of the clients.

**How it showed:** A restored cluster numbers its alerts from 1. `alerts --follow --after 20` and Python's `alerts(after=20)` gave neither alert 1 nor a complaint.

**Cause:** No reader compared its number with the page's `newest`.

**Fix:** Both libraries, and so the command, refuse a number above `newest`, and say to start from 0. The route still accepts it, because that is how the console
learns the newest number. Without `--follow`, `alerts --watch` notes an id that no watch has. A reader cannot tell if the restored cluster has passed its number already.

**Test:** `RingstreamTest.aReaderOfAlertsIsToldOfAGapAndOfANumberThatWasNeverGiven`, and the test of that name in Python.
