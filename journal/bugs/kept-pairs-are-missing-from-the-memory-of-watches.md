# The pairs that a watch keeps were missing from one sum of the watches' memory

**Found by** the developer of [the shares of the heap](shares-add-up-to-more-than-the-heap.md). No release had it.

**How it showed.** Only by reading. A watch keeps its pairs while `each_neighbor` is off. They counted when a watch was set, but not in the limit of the queues of batches.

**Cause.** Two changes each wrote a sum of their own.

**Fix.** Both use `WatchMemory.bytesOf`. It remembers the cost of patterns for each list of names, because the lists of a watch with kept pairs are a new object at each call.

**Test.** `LinkWatchEvaluatorTest.pairsThatAreKeptWhileEachNeighborIsOffCountAsMemory`.
