# A long watch could not be read, or backed up, while links arrived

**Found by:** an independent test of the fixes for access control. No release had it.

**How it showed:** Under light load from another token, every read of a watch of 250,000 short names got 429, and
`backup` failed.

**Cause:** The first [fix for long watches](reading-a-long-watch-kills-nodes.md) reserved for the longest possible
names: 54 MB, which only a token that is alone can get.

**Fix:** The read reserves the true size, which is 14 MB at most.

**Test:** `WatchServiceTest`.
