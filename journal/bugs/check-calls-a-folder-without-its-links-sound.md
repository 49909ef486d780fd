# `check` called a folder sound that had lost a whole shard

**Found by** an independent test of the operator's tools.

**How it showed.** On the only node of a cluster, `check` exited with 0 without `shard-0`, without its log files, without `control`, and without a partition's runs.

**Cause.** It verified the files that were there, and looked for no others.

**Fix.** `MissingFiles` compares the folder with the node's own metadata: the logs of its groups, the journals of its stages, and the files of every retired stage.
`check` also misses the metadata, the identity and retired jobs, and verifies `terms`. Missing files of a log show against its `SyncMark`, which a folder of 0.2.0 gets at its first start.

**Test.** `CheckIT.missesNothingThatTheMetadataSaysTheNodeHolds`, and `LogRecoveryTest.aSyncedEntryThatIsGoneWithoutATraceIsDamage`.

**Later,** a review found more. `check` now also reports a damaged `synced`, and says that missing links may be in `aside/` or a damaged file (two more cases of `CheckIT`).
A journal's torn end is still reported, with "start the node", since only the controller knows how much of it was synced.
