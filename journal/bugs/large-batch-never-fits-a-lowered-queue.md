# A large batch never fitted into queues whose limit was lowered

**Found by** an independent review of [the shares of the heap](shares-add-up-to-more-than-the-heap.md). No release had it.

**How it showed.** Only in a unit test. With watches and producers at their limits, the queues of a 1g node get 7 MiB, while a body may have 16 MiB.
A batch that is larger than the limit got 429 at every try, even from an idle node. Watches give no memory back, so its sender could be stuck for good.

**Cause.** The limit could fall below the size of one batch.

**Fix.** Queues that are at most half full take any batch that fits their full share. So one batch at a time may overrun the lowered limit.

**Cost.** The shares may exceed the heap by that one batch, if all the others are full at the same moment.

**Test.** `AppendQueueTest.batchesThatAreLargerThanALoweredLimitAreAdmittedOneAtATime`.
