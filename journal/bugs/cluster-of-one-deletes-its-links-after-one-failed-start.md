# A cluster of one deleted its links after one start without a snapshot

**Found by** an independent test of storage.

**How it showed.** A snapshot was missing for one start, which failed. With the file put back, the next start deleted every segment.

**Cause.** The shard moved its links to `aside/` before the log was found to be incomplete. A replica restored from `aside/` only if it had peers,
and without peers a purge deleted `aside/` whatever it held.

**Fix.** The log is verified before the state machine is opened, so a refused start changes nothing. A sole replica restores from `aside/`,
which also repairs a folder that 0.2.0 left in that state. A purge waits while `aside/` has links that the store lacks.
Links of version 0.1, which recorded no terms, are now restored too: all stores agree on what came before their first recorded term.

**Test.** `LogRecoveryTest.aSoleMemberThatLacksItsSnapshotChangesNothing`, and in `DiscardedReplicaTest`
`aSoleReplicaGetsItsLinksBackAndKeepsThemThroughAPurge` and `linksOfVersion01ComeBackThoughItRecordedNoTerms`.
