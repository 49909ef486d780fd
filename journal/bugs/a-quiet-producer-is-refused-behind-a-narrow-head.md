# A quiet producer is refused behind a narrow head (open)

`SlowRingIT.floodsAreThrottledFairlyIfAllTheHeadsConnectionsAreNarrow` failed once, at `994855bf`. A quiet batch got 0.375 refusals on average, and a flood's 0.49. The test allows half of the floods' figure. Every promise was kept.

The cause is not known. The floods lasted 18 s. After 14 s a slow home ended the ring epoch, and a second later the head's node gave up the lead of its shard and took it back within half a second.
Only about eight batches are quiet, so three refusals decide the test. One batch that waits for that shard may get all three. We did not read the record to see whether it did.

No fix was tried, and the test is unchanged. Next, see which shard the refused quiet batches went to, and why its lead moved twice.
