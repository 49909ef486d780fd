# A second restore after a trial and a cut stopped all answers

- **Found by:** an independent test of [the fix that lets a tested cluster be emptied](tested-cluster-refuses-every-restore.md). No release had the bug.
- **How it showed:** A folder was restored, all links were cut, and the folder was restored again. The restore failed for missing links, and questions got 503 for good.
- **Cause:** The shards still remembered the first restore's pages, and took the second's for repeats.
- **Fix:** A cut makes a cluster fit for a restore only if it has never taken a restore's pages.
- **The same from a store:** a further test found that the second order was taken for a retry, and reported 500 restored links in an empty cluster. Version 0.4.0 did that too. It is now refused alike.
- **Test:** `RestoreUpdaterTest.aClusterHasNoLinksOnceACutHasDroppedAllThatWereSaved` and `aRestoreWhoseLinksWereAllCutIsNotReportedAsDoneAgain`.
