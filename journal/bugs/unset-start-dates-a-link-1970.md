# A start time that was never set dated a link 1970

**Superseded** by [a wider rule](../log-variants.md).

**Found by** an independent test of the console, the commands and the log formats.

**How it showed.** An ECS record whose `event.start` was `1970-01-01T00:00:00Z` got that time despite a good `@timestamp`, so the next cut by age dropped its link.

**Cause.** Only the text `0` counted as no start.

**Fix.** No start at or before the beginning of 1970 counts, in ECS, OCSF and Suricata.

**Test.** `JsonLogsTest.aStartThatIsAClocksZeroIsNoStart`.

**Cost.** A flow's start is parsed twice.
