# The scrub verified the page cache, and not the disk

**Found by** reasoning about [the scrub](../scrub.md). A test showed that it read nothing from the disk; no disk was damaged under a cache.

**How it showed.** A file that stays cached passes every scrub, whatever its disk holds. On a small, quiet cluster all three copies could rot unseen until a restart.

**Cause.** The scrub used ordinary reads.

**Fix.** On Linux it first evicts what it is about to read, for segments, logs, snapshots and the forest's files. Journals, the index and the metadata are still read through the cache:
all three can be made again without another copy of them.

**Test.** `ScrubTest`, which is skipped where the temporary folder is in memory.

**Cost.** Each scrub reads those files from the disk once.
