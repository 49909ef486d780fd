# A flood that outran aging's count stopped steady senders

**Found by:** the first run of `PoliciesIT.aFloodWithinTheRetentionIsRefusedOnAFillingDiskWhileASteadyTokenGoesOn`.

**How it showed:** One token sent as fast as it could to a disk of 200 MB. The disk was full before aging had named that token, and a full disk refuses all. No link was lost.

**Cause:** Aging begins to count when a disk is 80% full. It named a token only when it had read every link, and then saw no new link during its rest and its cut.

**Fix:** Three parts, each for one of those delays.

- What the retention, holds and tags keep of a token only grows as a count goes on. So each turn can name a token, and none is named that the whole count would spare.
- Each shard is read backwards, in windows that double from a million positions. A flood is then named after about its own quota has been read, however long the history is.
- While the disk stays over 80%, `NewLinkCounter` counts the links that have arrived since that count began, each second, also during a count or a cut.

**Not chosen:** Running counts at the shards would have to outlast cuts, restores and moves. Adding the new links to the last count would name a flood sooner, but some of the
earlier links have passed the retention by then, so a token that sends in bursts could be refused within its quota.

**What stays:** The last fifth of a disk must hold a few seconds of the flood, and up to a quota and a quarter of it.
With a retention near zero, the flood's links can be cut, so the cut comes first, and the disk can fill meanwhile. [A token's rate limit](../../SECURITY.md#limits-on-a-sensor-token) prevents both.

**Tests:** `PolicyRunnerTest.aFloodIsRefusedBeforeEveryLinkHasBeenCounted`, `theCountReadsEachPositionOnceAndTheNewestFirst` and `aFloodThatBeginsAfterACountIsRefusedBeforeTheNext`. Nothing was timed on real processes.
