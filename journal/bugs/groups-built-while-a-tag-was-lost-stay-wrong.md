# The groups that 0.2.0 built while a tag was lost stayed wrong

- **Found by:** reading the code, during [a related fix](restored-tag-brings-back-a-link-that-0.2.0-dropped.md)
- **How it showed:** A mute reads a tag that 0.2.0 [lost](tag-lost-at-purge-if-a-sent-tag-looks-numbered.md), and a forest was built without it. Or a cut kept a link for its tag,
  and the purge then lost the tag and deleted the link. The groups disagree with the links until the next cut or mute.
- **Cause:** The upgrade kept the forest.
- **Fix:** Nothing records that a tag was lost, and a deleted link leaves no trace. So `InheritedJobs` orders a cut of no links, `rebuild-after-upgrade`, if a tagging was done and a later cut
  or any mute read tags, or if the history of jobs is incomplete. As a job it gets a share of a saturated cluster, checks the watches, and fails if the disks have no room. A replacement of the forest does none of that.
- **Test:** `UpgradedJobsTest.aForestThatMayHaveMissedATagIsBuiltAgain`, which was expected to fail, and `CrashUpgradeIT`. On real processes, a mute of links without `keep` left 2 of 15 entities
  under 0.2.0 and after the upgrade. Now all 15 are back.
- **Cost:** One rebuild at the upgrade, also for the many clusters that lost no tag, and one more entry in the list of cuts, which `CrashUpgradeIT` now expects. Until it is done, the old groups answer.
- **Later:** An independent test of this fix read that a new hold cancelled that cut like any other. It no longer does (`thatRebuildOutlastsAHold`).
- **Still open:** If that cut fails for lack of room, it is not ordered again, since it would fail again until the operator has made room. `thatRebuildIsTriedAgainIfItFails` is expected to fail.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
