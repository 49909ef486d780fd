# Restoring a lost tag brought back a link that 0.2.0 had dropped

- **Found by:** the review of [the repair of lost tags](tag-lost-at-purge-if-a-sent-tag-looks-numbered.md)
- **How it showed:** Under 0.2.0 a link had lost its tag, and a cut dropped it for that reason. The upgrade came before the purge. With its tag restored, the link was
  listed again, in no group. A replica that was away during the purge kept for good what the others had deleted. A cut *of* that tag dropped a link that it had kept.
- **Cause:** Replicas apply an unpurged cut at every read, and did so to the repaired tags.
- **Fix:** The metadata records how many jobs had ended at the upgrade (`inheritedJobs`). Those cuts judge by the tags as 0.2.0 stored them, and all later ones by the repaired tags.
  A purge no longer stores the repair, so repeating one changes nothing.
- **Why this side:** Such a cut may also have read the link before its tag was lost, and meant to keep it. The bytes are the same. But 0.2.0 already hid that link
  from every read, and its purge deletes it. So the upgrade now deletes just what 0.2.0 would have, and changes no answer about that cut.
- **Test:** `ReadFilterTest.aRestoredTagUndoesNoCutThatIsDone` and the two after it.
- **Cost:** A new field in the controller's log.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
