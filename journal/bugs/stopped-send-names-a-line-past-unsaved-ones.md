# A stopped `send` named a line far past unsaved ones

**Found by:** an independent test of the senders.

**How it showed:** With a node paused, SIGTERM printed "Stopped at line 60000", while 19,748 lines before it were
never saved.

**Cause:** It printed the last line that it had handed over, and neither waited for the batches under way nor listed
them.

**Fix:** On a signal it sends nothing more, waits up to 10 s for replies, and prints its usual report, with every
range that is not saved or is in doubt.

**Test:** `SendTotalsTest.aStopNamesTheLinesThatAreStillUnderWay`.
