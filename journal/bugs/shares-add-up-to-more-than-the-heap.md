# The shares of a node's heap added up to more than the heap

**Found by:** a review of [the watches' share](watches-have-no-share-of-the-memory-budget.md).

**How it showed:** Only on paper. With 1g, the shares and the gateway's reserve for retries came to 476 MiB of 421. With 2g they were also too large.

**Cause:** The watches got a third of the heap, and no other share was lowered.

**Fix:** The queues of batches get only what the watches and the producers leave, by what those two really take. With both at their limits, that is 7 MiB on a node of 1g. Neither alone costs the queues anything on a member of the controller.
Another node does not know the watches' size and assumes the most, which leaves it 39 MiB or more.

Three fixed divisions were rejected. A smaller share for watches refuses the million names that such nodes carry today. Smaller shares for requests refuse large batches. A larger heap would come out of the forest's caches, by which views are sized.

**Test:** `MemoryBudgetTest`. No cluster was driven to all its limits at once.

**Cost:** On a node whose watches and producers are both near their limits, senders get 429 sooner. One [large batch](large-batch-never-fits-a-lowered-queue.md) at a time may overrun what is left.

**What remains:** The logs' caches and the ring's messages have no share of their own.
