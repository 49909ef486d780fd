# A quiet producer is refused behind a narrow head (open)

`SlowRingIT.floodsAreThrottledFairlyIfAllTheHeadsConnectionsAreNarrow` failed once, at `994855bf`. A quiet batch got 0.375 refusals on average, and a flood's 0.49. The test allows half of the floods' figure. Every promise was kept.

The cause is not known. The floods lasted 18 s. After 14 s a slow home ended the ring epoch, and a second later the head's node gave up the lead of its shard and took it back within half a second.
Only 16 batches are quiet, and they got six refusals in all. The record was not kept, so we cannot say which.

We then ran the test five times side by side on a busy machine, to learn how often it fails. In two runs a quiet batch got 1.8 and 2.3 refusals, against 8.2 and 6.7, which passes. In the other three the floods lasted about 90 s, and our limit of 170 s ended them before a verdict.
So the floods were refused about fifteen times less often in the run that failed. Quiet batches are refused in passing runs too, several times each.

No fix was tried, and the test is unchanged. Next, see which shard the refused quiet batches went to, and why its lead moved twice.
