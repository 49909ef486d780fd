# `check` skipped some small files

**Found by:** an independent test of upgrades.

**How it showed:** After a bit was flipped in `purged-files`, `check` called the folder sound. It skipped `migrated` and `copied` too, and no scrub read `identity`, without which a node does not start.

**Cause:** Nothing listed the kinds of file, so a new one could be left out unnoticed.

**Fix:** `StoredFile` lists them all. `check` and the scrub both verify the small ones by its readers. The larger ones keep their own checks, which compare several files.

**Test:** `UncheckedFilesTest.aDamagedMarkIsReported` and `theScrubRepairsTheIdentity`. `ScrubIT.theScrubFindsDamageBeforeItIsNeeded` fails if a folder holds a file that is not on the list.

**What remains:** Of these small files a running node repairs only `identity` and `witness`. It logs damage to the others, which it does not need before its next start, and that start repairs them.
