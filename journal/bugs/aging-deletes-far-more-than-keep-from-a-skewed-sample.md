# Aging with a keep of 0.5 left 15%, because its sample saw only the newest links

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** an independent test of deletion
- **How it showed:** On a shard of 309 slices, a dry run of the newer half said 98%, and aging deleted over 80% of the links.
- **Cause:** The sample stepped through the slices by a fixed prime, which is -2 modulo 309. Aging trusted the sample, and its cut
  had no limit.
- **Fix:** `ScatteredOrder` steps by the golden ratio of the number of slices, for dry runs and hubs. Aging's cut has a
  `max_dropped`, from the controller's count of the stored links and not from the sample: a tenth of all links above its estimate,
  and never so much that under half of `keep` is left. After such a failure the next cut aims at half as much. It used to keep
  less, for a kind of failure that no longer exists.
  A costly hold can leave time for one slice only, and the limit then failed every try. So aging counts again, at other places, until
  it has 16 slices of each shard.
- **Test:** `ScatteredOrderTest`, `PolicyRunnerTest.aSampleOfFewSlicesIsContinuedElsewhereUntilItIsFair`,
  and `PolicyRunnerTest.theCutsLimitComesFromTheStoredLinksAndNotFromTheSample`.
  `afterACutThatWouldHaveDroppedTooMuchTheNextAimsAtHalfAsMuch` replaces the test that expected the next cut to keep less.
