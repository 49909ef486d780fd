# The simulation failed a listing that was making steady progress

**Found by:** an independent test of seed 4000050, at commit b23e9d08.

**How it showed:** "No progress towards: an answer", after the faults had ended.

**Cause:** The check was wrong. The question listed a view's links three at a time. The trace has 595 full pages in the 90 s, without a refusal or a retry. A page took 0.15 s on average, with the client's pauses, and 0.6 s at most.
Most of that is the wait for the view's ring to confirm the watermark. The deadline was the same for any number of pages, so a seed could fail by drawing many links, few entities and small pages. Seed 1054 had done so before, and dropping the client's pauses only moved the limit.

**Fix:** A question of fewer than 500 full pages has the same 90 s. Each further full page adds 0.18 s, the pace that 500 pages already had to keep. Short pages and pages that a retry lists again add nothing. No draw or workload has changed.
A deadline for each page would have let a listing take 90 s a page. Larger pages would have tested fewer cursors.

**Test:** At that commit, the seed fails with the old check and passes with the new one.

**Again, for members:** Seed 900098 listed a group of 357 members one at a time, over the slowest network. Its 312 right pages took the cluster 0.185 s each, and the client paused for 32 of the 90 s.
The size of those pages was drawn for a dozen pages, but the seeds with stalls add hundreds of entities. Once the faults have ended, this client too now pauses after only its first 100 pages. Its deadline is the same 90 s.
