# The scrub never read the counts of pairs

**Found by** an independent test of storage.

**How it showed.** A flipped bit in `shard-0/pairs` outlasted several passes of the scrub, and `check` then found it.

**Cause.** The scrub read the segments and the index, but not the two folders of `PairCounts`.

**Fix.** `ReplicaScrubber` reads those too. It still does not read the open segment.

**Test.** `MixedFolderTest.theScrubDeletesDamagedCountsOfPairs`.

**Cost.** Each pass reads those files once.
