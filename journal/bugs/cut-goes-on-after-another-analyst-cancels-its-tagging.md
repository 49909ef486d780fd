# Cancelling a tagging let an admin's accepted cut delete held links

- **Found by:** an independent test of deletion
- **How it showed:** A tagging and a cut that spares its tag waited in the queue. An analyst cancelled the tagging, and the cut
  dropped all 1,000 links of the incident.
- **Cause:** That of [the failed tagging](cut-goes-on-after-the-tagging-before-it-failed.md).
- **Fix:** The waiting cuts fail with it. Cancelling is a deliberate act, so later cuts are not refused. Aging rests for up to a
  minute before its next.
- **Test:** `TaggingFailuresTest.theJobsThatMayReadItsTagEndWithIt`.
