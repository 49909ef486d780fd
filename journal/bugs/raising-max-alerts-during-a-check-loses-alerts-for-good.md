# Raising `max_alerts` during a check lost the alerts over the old limit

**Found by:** an independent test of watches.

**How it showed:** A watch was set with a limit of 5, and at once again with 1,000. Only 5 of 40 neighbours ever alerted, and nothing warned.

**Cause:** A pass shortened its findings to the limit with which it had begun, and then recorded the links as read. The change had the links read again only if the old limit had already been reached.

**Fix:** A pass hands all new pairs to the commit, which applies the limit that is in force then. Reading the links again after every raise would also have worked, but it changes how a log record is applied, so members of two releases would disagree.

**Test:** `LinkWatchEvaluatorTest.aLimitThatIsRaisedDuringAPassLeavesNoNeighborOut`.

**Cost:** The one log entry in which a watch reaches its limit may carry up to 256 KiB of pairs that raise nothing.
