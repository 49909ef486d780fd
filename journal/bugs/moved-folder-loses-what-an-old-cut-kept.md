# Moving a node's folder deleted links that a cut of 0.2.0 had kept

- **Found by:** an independent test of [the earlier fix](copy-of-a-running-node-skips-a-purge.md), which caused it
- **How it showed:** A cut of 0.2.0 had kept some links, because that release had lost their tag, or because Java then had other rules for the cut's time zone. They survived the upgrade. The node was stopped, its folder was copied, and it deleted them without a warning.
- **Cause:** A copied replica purged all jobs again. That is idempotent only for the jobs of this release: an older one can have another outcome now.
- **Fix:** A copy repeats only the jobs that ended after the upgrade. It repeats none until its metadata says which those are.
- **Test:** `LocalShardReplicasTest.aCopiedReplicaRepeatsNoJobOfAnEarlierRelease`. Both of the tester's cases now pass on real processes.
- **Cost:** A copy of a running node that overlaps the purge of a job from before the upgrade is trusted again. That is by our reading, and has no test that is expected to fail.
- **Still open:** A replica repeats such jobs if its file `purged` is damaged. On real processes, one flipped bit there lost the same 12 links. By our reading, it also does if its log has no snapshot, and for links that it recovers from a damaged file or from `aside/`.
  It cannot know there what has been purged, and a guess that is too high would bring dropped links back. A second copy of that record is left to try. `norDoesOneWhoseRecordOfPurgesIsDamaged` is expected to fail.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
