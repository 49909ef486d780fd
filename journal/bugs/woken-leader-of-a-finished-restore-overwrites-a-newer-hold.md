# A leader that was paused during a restore overwrote a newer hold

**Found by:** an independent test of the controller.

**How it showed:** Another node finished the restore, and an admin widened a hold. The first leader woke and set the backup's predicate again, so a cut dropped 100 held links.

**Cause:** A restore made its changes as `Author.cluster`, which has no fence.

**Fix:** Before a step reads any setting, it gets a fencing token, and then confirms that the restore is still at that step. Each change carries that token, under the subject that a user's change would have. So the controller refuses it after an election, or after a later change to that subject. A check of the step alone would have let a slow leader overwrite an admin's change within the step.

The other uses of `Author.cluster` only read, only add to the audit log, or have their grounds checked as they commit:

| Change | The controller checks |
|---|---|
| A policy's cut | The policy and the holds are as they were, and no other cut has made room |
| A policy's backup | The policy is there, and due |
| A step of a backup or a restore | It is in the state that the sender saw |
| A view's refresh, or its failure | The view has that predicate and is due, or has that `now` |
| Reserving, claiming and releasing a realm | Only new realms, or those of that reservation, change |
| The first token | Its secret was never offered before |
| Opening a session | The settings are the same, and the person is not shut out |

**Test:** `NodeTargetTest`, with `ChangeFenceTest`.

**Cost:** If an admin overtakes a restore, its step starts again after ten seconds.
