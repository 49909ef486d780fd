# A cut on a slow network hid connections from the watches

**Found by:** the project's own fault tests, which then excused it, and an independent test of alerts.

**How it showed:** With round trips of 520 ms, 2 to 4 of about 65 names that reached a target just before a cut raised no alert. A cluster that stayed a second
behind, a partly lost forest, or minutes without answers had the same effect, or repeated alerts.

**Cause:** A job may take effect at W + 1 only if both generations have been checked at exactly W. The controller kept the watermark still by holding back
acknowledgements, which it could do for 2.5 s at most. If no check fitted into that, the job went ahead without one.

**Fix:** The controller freezes the rings and not the acknowledgements (`RingFreeze`). One round records W and its positions, and reserves W + 1. Heads are led
to W and no further, while batches get watermarks from W + 2 on. The job then takes W + 1, or a thaw leaves it empty. Nobody can tell that the
job's watermark lies in the past, because fresh questions, dry runs, backups and reads of jobs wait for the thaw. The freeze is in the log, so a new
leader knows of it, and ends it. A freeze may last as long as the check needs, so all exceptions are gone: an attempt that runs out is followed by one twice as long.
If part of the serving forest is lost and watches are set, a replacement is built before the job.

We also weighed keeping the old generation after the switch until it was checked. That needs a third forest's room, delays the purge, and still
has to stop the new ring at the switch.

A cut may be the only remedy for a forest that cannot answer, so a user may [order the last check to be skipped](removing-a-watch-loses-its-due-alerts.md).

**Test:** `GenerationSwitchBarrierTest.onASlowNetworkAJobEndsAndEveryConnectionBeforeItAlerts` and `ForestRebuilderTest.aJobGivesWayToAReplacementOnlyIfWatchesNeedTheLostForest`.
`BadNetworkIT` and the simulation no longer excuse any alert. The unit tests of the hold and of its exceptions went with them.

**Cost:** With watches set, fresh questions wait as a job takes effect, where acknowledgements used to. A job waits for as long as the forest gives no answers,
and starts again if the forest has to be rebuilt. The controller's log has a new field, which 0.2.0 refuses.
