# A restored watch lost followed names when it was set again

**Found by:** an independent test.

**How it showed:** A watch on `host:oslo/10.0.0.7` gains `host:rome/10.0.0.7` when the token gets that site. After a restore it had both. Set again from its own file, it had only the first, and nothing warned.

**Cause:** A backup had a watch's names, but not which follows from which. So the restore set them all as stated names, and the next request replaced them.

**Fix:** A watch's definition has the pairs, as `follows`. Both kinds of backup store that definition, and both restores set it, so neither needed a change.
The lists still have every name, so a reader that ignores the field misses none. Earlier releases gained no names, so their backups lack nothing.

**Test:** `FollowedNamesIT.aRestoredWatchKeepsAFollowedNameWhenItIsSetAgain`.
