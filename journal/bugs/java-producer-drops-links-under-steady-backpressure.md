# A Java producer dropped accepted links under steady backpressure

**Found by:** an independent test of the senders.

**How it showed:** With a token limited to 5,000 links a second, `send` threw a 429 after 30 to 50 s. Thousands of
accepted links were not saved, and the exception did not say which.

**Cause:** Each batch's timeout ran from its entry into a window of 16 MiB, so the producer's own queue outlasted
it. The body of a failed batch was thrown away.

**Fix:** A node's backpressure starts a batch's timeout anew, and waiting behind batches that get through does not
count. If a batch does fail, `Producer.unsaved()` lists its links, and says whether they are in doubt.

**Test:** `ProducerKeepsLinksTest.backpressureDoesNotUseUpTheTimeout`.

**Cost:** A producer blocks for as long as backpressure lasts. A body whose future the caller holds still fails
after the timeout if a disk is full.
