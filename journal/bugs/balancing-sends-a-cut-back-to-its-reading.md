# Balancing moved a build's partitions, and sent the cut back to its reading

- **Found by:** a review of the code, after a small cut had not ended in 26 minutes on [the hard day](../the-hard-day.md). That day itself was not traced.
- **How it showed:** A node that was down when a build began got no partition of it. When it returned, the build repeated tasks that had ended.
- **Cause:** Spreading over zones waited until the base was stored, but balancing did not. No replica counts as lacking a base that is not built yet, so the old replica went at once, and with it the build's outputs.
- **Fix:** Both ask `DirectoryReconciler.mayMoveByChoice`. A partition of a build now moves only if its node is lost or is being drained.
- **Test:** `DirectoryReconcilerTest.noPartitionMovesToAnEmptyNodeUntilTheBaseIsStored`.
