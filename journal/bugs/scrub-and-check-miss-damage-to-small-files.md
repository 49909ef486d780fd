# The scrub does not read votes, and `check` misses damage to three small files (open)

- **Found by:** independent tests of damaged disks
- **How it showed:** A flipped bit in `raft-meta` outlasted the scrub, though the table of fault tests said that it is found. `check` reported nothing for a `synced` or `last-time` that was cut short, nor for a missing `cluster-id`.
- **Cause:** `RatisLog.isSound` reads only snapshots and entries. `check` does not read `last-time`, which is never synced. A folder of an earlier release has no `cluster-id`. An empty `synced` passes for one that has yet to be written, and one without its last bytes for one that does not name its inode.
- **Effect:** A vote is read only when its log opens, which finds the damage and repairs it. `check` finds it too. A start writes the other three files again. That start cannot tell that the folder is a copy (`synced`), or that the clock has jumped (`last-time`).
- **Fix:** None yet. The table is corrected. A scrub that rewrote a vote would race with Ratis's own writes of it.
- **Test:** `RatisLogTest.aScrubFindsAFlippedBitInTheVote`, `checkFindsThatTheMarkIsCutShort` and two in `UncheckedFilesTest` are expected to fail.
