# A saved batch got "nothing was saved" when it was sent again after an upgrade

**Found by** an independent test of upgrades.

**How it showed.** 0.2.1 saved a CSV batch without a header. Its retry got 422 from 0.3, so a sender that corrected the batch had its links twice.

**Cause.** The gateway looked for a refused batch's first try only if its format was a mapping. A release changes the built-in formats too, and an admin changes a token's limits and site.

**Fix.** It looks for the first try after any of those refusals.

**Test.** `LinksOverHttpTest.aBatchIsCalledUnsavedOnlyIfItsShardHasNoEarlierTry`.

**Cost.** A bad batch that names a producer takes one request to its shard, and gets 503 while that shard has no leader.
