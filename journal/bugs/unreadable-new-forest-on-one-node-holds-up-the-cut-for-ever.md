# A node that could not read the new forest held up a cut for ever

**Found by** an independent test of the fixes for sick machines.

**How it showed.** On one node of three, only the reads under `forest` failed. After 153 s the cut was still copying.

**Cause.** That node ran the last step for two partitions, and its replica could not open the files, so no other could copy them. The tasks became due again, and went to the same node every five seconds. Only lost outputs counted against a node, and these were still listed.

**Fix.** A node that has to hand over the same task's files again has lost them. After three losses it gets [only the tasks that no other can run](node-whose-reads-fail-repeats-its-task-and-no-cut-finishes.md).

**Test.** `OutputLocationsTest.aNodeThatHandsOverTheSameFilesAgainAndAgainLosesItsTasks`.

**Cost.** A healthy node that three times needs over five seconds to report its files is also left out of the rest of that build.
