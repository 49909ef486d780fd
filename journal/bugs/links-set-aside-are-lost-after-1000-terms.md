# Links that were set aside could not be restored after a thousand changes of leader

**Found by** reasoning about the limits of [recovery epochs](../shard-epochs.md). It was shown in a unit test.

**How it showed.** The only copy of some links was in `aside/` of a node that stayed away while the shard had 1,000 leaders. Nothing then vouched for them.

**Cause.** `TermHistory` kept the last 1,000 terms.

**Fix.** It keeps 100,000, which is a change of leader every hour for eleven years.

**Test.** `DiscardedReplicaTest.linksComeBackAfterTheShardHasHadThousandsOfLeaders`.

**Cost.** 20 bytes for each term in a shard's snapshot.
