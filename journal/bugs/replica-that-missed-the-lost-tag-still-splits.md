# A replica that was away when 0.2.0 lost a tag disagreed about later taggings (open for cuts of 0.2.0)

**Found by:** an independent test of [the fix for restored tags](restored-tag-splits-replicas-over-an-old-tagging.md).

**How it showed:** A node was down from before the tagging whose tag `keep` 0.2.0 lost. A second tagging added `safe` to links with `keep`. After the upgrade, a cut of links without `safe` dropped 9 of 12. With each node away in turn, listings had 3, 9 and 0 of them. In one other run, a link that was sent with `2 keep` and `3 safe` gained `safe`, which 0.2.0 had not given it.

**Cause:** The late replica applies both old taggings in one pass, without the loss, and so adds `safe`. The others stored the loss. No replica can tell from its own links what the others stored. In the other run, `LostTagRepair.lostRows` judged by the repaired tags.

**Fix:** The replicas need not compare what they stored, because all have the link as it was sent, and the history of jobs. For a link that was sent with the entry of a tagging from before the upgrade, `LostTagRepair` ignores what that tagging and the later old ones stored, and applies them all again. So the link has the tags that it would have had without the loss. A tagging that reported no match still adds nothing. On real processes, with folders of 0.2.0, the same cut now drops none, and each listing has all 12.

**Test:** `ReadFilterTest.aReplicaThatNeverLostTheTagAgreesWithThoseThatDid`, which was expected to fail, and the two after it. Two tests of the earlier fix had pinned the outcome with the loss, and now expect the one without.

**Cost:** At the upgrade such a link can gain or lose a later tag, and so differ from that tagging's count. Each read of it applies the old taggings again. Other links cost nothing.

**Still open:** A *cut* of 0.2.0 that read the lost tag has deleted the link on some replicas, and rightly kept it on the late one (`aReplicaThatNeverLostTheTagAgreesAboutACutOfVersion02`, expected to fail). No rule that one replica applies can mend that. The late one has the same bytes and jobs as a replica of a cluster in which all purged both jobs at once and kept the link, so dropping it would delete a link that every replica had. The others have nothing left to restore it from. Only a comparison of the replicas could tell, and it would come too late for a node that returns after the upgrade.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
