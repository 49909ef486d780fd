# A leaving replica had the only copy of some links, and would not lend them in a new epoch

- **Found by:** seed 8 of the simulation, at `e49acc7e`. The rule behind it is as old as the epochs.
- **How it showed:** "No progress towards: every order has ended, and every cut is purged". All three members of a shard lacked positions 94 to 146, so builds and watches waited for ever. No link was lost, and no answer was wrong.
- **Cause:** The shard was moving from nodes 4, 2 and 3 to 1, 2 and 3. Node 1 had skipped ahead by a snapshot, node 2 was down and behind, and Raft had already dropped node 4. Then a new epoch began, and node 3 came back with an old disk. Node 4 still had every link, but its snapshot lay beyond the epoch's floor. Such a replica is not read until a leader has confirmed its snapshot, and no leader talks to a node outside its group.
- **Wrong guess:** The message and that day's changes pointed at the purge. The last lines of the trace showed the gap.
- **Fix:** A replica that asks a leaving one for links sends its term history. The other lends as far as both histories agree, by the rule that already serves for links that were set aside. Questions and the ring still read only confirmed replicas.
- **Options not taken:** Lending only what lies before the floor needs no new field, but a gap can reach beyond the floor. Making the leaver a member again needs a move that turns back halfway.
- **Test:** `DiscardedReplicaTest.aReplicaThatHasLeftTheGroupLendsTheLinksThatTheShardHasKept`. With the fix, seed 8 passes at that commit.
- **Limit:** It needs feature level 3. The unapplied end of its log and its files of producers were [added later](a-discarded-replica-takes-the-only-files-of-producers-with-it.md).
