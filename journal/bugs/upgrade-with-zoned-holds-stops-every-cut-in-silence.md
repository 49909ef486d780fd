# After the upgrade, holds with many uses of a time zone stopped every cut

- **Found by:** an independent test of the upgrade
- **How it showed:** Under 60 holds that 0.2.0 had accepted, each cut got 429 and no policy ran. [Nor could a restore set them all](backup-of-0.2.0-with-zoned-holds-cannot-be-restored.md). No release had this bug.
- **Cause:** [A formula carries its zone's rules](replicas-with-other-zone-rules-cut-different-links.md) at each use, about 1.6 KB, so the holds outgrew their 256 KiB, and a cut its log entry.
- **Fix:** A cut stores each zone's rules once for all its holds, and they count for no hold. The status also warns of a policy whose cut gets 429.
- **Test:** `UpgradedJobsTest.theHoldsOfACutShareOneCopyOfEachZonesRules`, and `PolicyRunnerTest.aCutForWhichTheQueueHasNoRoomIsWarnedOf`
- **Cost:** A job has a new stored field, `heldZones`.
