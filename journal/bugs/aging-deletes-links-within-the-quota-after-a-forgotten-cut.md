# Aging deleted links within the quota if a flood was cut, and retired, while it counted

- **Found by:** an independent test of jobs. Its author also suspected the first two of the kindred cases below.
- **How it showed:** A token had its quota of 1,000 real links, and a flood. An admin cut the flood while aging counted, and then ordered a cut that dropped nothing. Aging left the token none of its real links.
- **Cause:** The controller refused aging's cut if the metadata listed a large cut since the count. But the metadata forgets all purged cuts but the last, and the check took "not listed" for "none".
- **Fix:** `metadata.VanishedLinks` says how many links have gone since a watermark, or that this is unknown. Aging counts again unless the number is known and small. While there is an aging policy, the metadata keeps the last 128 jobs, so a schedule of small cuts does not make it unknown.
- **The same mistake elsewhere:** Each cut was judged alone, so many small ones added up unnoticed. A flood's cut that shared the build of aging's cut came too late to cancel it. An accepted gap did not count at all. All three now go through that one question.
- **Not chosen:** a running total in the metadata. It would be exact for any number of jobs, but needs a new stored field, and so would protect nobody before the finalize.
- **Cost:** up to 256 KiB more of metadata in a cluster that ages. A build that aging shares with a large cut is done again for that cut alone.
- **Test:** `ArchiveRetentionTest.theLinksThatHaveGoneSinceAnyWatermarkAreNeverUndercounted` is seeded. `PolicyUpdaterTest` has the forgotten cut, the sum and the shared build.
