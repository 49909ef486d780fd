# A schedule that dropped nothing kept a long dry run from ever ending

- **Found by:** an independent test of jobs.
- **How it showed:** A count of 20 s never gave a result beside a schedule whose cuts found no link. `ringstream cut` counts first, so no cut by hand could be ordered.
- **Cause:** Every cut ended all reads at earlier watermarks, and its purge retired the jobs that such a read needs.
- **Fix:** A cut that found nothing does neither (`JobRecord.endsEarlierReads`). That also spares a tagging's count and a backup into a folder. A cut of `false` still ends them, since it is a repair.
- **Tried and undone:** sparing the cursors of members and links too. Ten of 430 seeds of the simulation then failed, because a later page has the watermark of the first, and no answer may be from before a cut that is done. So those cursors still end.
- **What is left:** a read that more than 128 jobs overtake still begins again.
- **Test:** `ArchiveRetentionTest.cutsThatDropNothingEndNoRead`.
