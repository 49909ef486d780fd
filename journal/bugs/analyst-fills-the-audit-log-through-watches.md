# An analyst could fill the audit log by changing watches

**Found by:** a review of the limits on tokens.

**How it showed:** Every change of a watch adds an audit entry, which all nodes keep for good, and a token could make dozens a second.

**Cause:** Only jobs had a quota.

**Fix:** An analyst's token may make 2,000 changes at once, and then one every 3 s. It then gets 429. A request that changes nothing is free.

**Test:** `WatchCoordinatorTest.anAnalystsChangesAreLimitedAndAnAdminsAreNot`.
