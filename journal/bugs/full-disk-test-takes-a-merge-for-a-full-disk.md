# The test of a full disk could wait for a refusal that was not due

**Found by:** A full run of the checks.

**How it showed:** `FullDiskIT` waited 120 s for a refusal. All links were saved, and the disks were at 88%, under the limit of 90%.

**Cause:** The test took the first "full" as lasting. By the times of the files, a merge had filled the disks for a moment.

**Fix:** The test starts its supply again only if it has seen the warning lift. An independent review found a first version weaker than the old test, and proposed this one.

**Test:** `FullDiskIT`
