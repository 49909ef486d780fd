# A body that a busy node cannot parse in time never gets a final refusal (open)

**Found by:** a test of the fix for [a record that stopped all ingest](one-log-record-stops-all-ingest-for-hours.md).

**How it showed:** On a loaded machine the same body got 503, 503 and 429. Other tokens went on saving.

**Cause:** 413 needs two parses that each had 85% of a core for a whole deadline.

**Fix:** None. A node that gave a body half a core cannot know whether an idle node would finish it, and a shipper drops a batch that gets 413.
So a lower threshold would trade this bug for lost links. An exact answer needs a parse that goes on past its deadline, for which other senders would wait.

**Test:** `ParseTimerTest.aBodyThatIsTooSlowAgainOnHalfACoreIsRefusedForGood`, which is expected to fail.
