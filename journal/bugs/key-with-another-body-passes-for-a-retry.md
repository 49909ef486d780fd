# A key that came again with another body passed for a retry

**Found by:** an independent test of senders and clients.

**How it showed:** A second change with the same `If-Match` and `Idempotency-Key`, but another body, took effect though its revision was outdated. So the first could also undo the second, if it came late.

**Cause:** A change's id was a hash of its caller, route, revision and key alone.

**Fix:** The hash also covers the query and the body, so such a request gets 412. That begins when the upgrade is finalized, because a retry may go from a node of 0.3.0 to a newer one.

**Cost:** A retry must repeat the same bytes, as those of the command, the libraries and the console do. One whose earlier try was accepted just before the upgrade was finalized gets 412, and its change stands.

**Test:** `RevisionsIT.aKeyThatComesAgainWithAnotherBodyChangesNothing`, and three in `ChangeGateTest`. The test that had been expected to fail sent its bodies with a `DELETE`, which ignores them. It now uses a `PUT`.
