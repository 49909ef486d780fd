# A token could overdraw its rate by many large batches at once

**Found by:** a review of the limits on tokens.

**How it showed:** Only in a unit test. A shard allowed as many batches as the bucket had room for first fragments, and not one more than its burst.

**Cause:** The bucket was tested at a batch's first fragment, but charged a fragment at a time.

**Fix:** The first fragment says how many links the batch has, and all are charged then.

**Test:** `TokenRateLimiterTest.onlyOneOfManyLargeBatchesThatBeginTogetherOverdrawsTheBucket`.

**Cost:** A field in a message between nodes.
