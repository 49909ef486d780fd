# After a restore from a plain folder broke off, the cluster answered from part of the links

**Found by:** an independent test of backups. The documents had stated it as a limit.

**How it showed:** A summary had 272,289 of 400,002 links, two connected names were not connected, and the status was whole.

**Cause:** Such a restore left only an entry in the audit log, so the cluster did not know that it was unfinished.

**Fix:** The command reports each step to `PUT /v1/restore/progress`, and the controller keeps the same record as for a restore from a store. So one set of guards covers both kinds. The nodes build the forest in bulk, and count its links before they answer.

The old route stays as it was, for the programs that call it. They never report an end, so a cluster that held back answers for them would do so for good.

**Test:** `RestoreUpdaterTest.aSentRestoreHoldsBackAnswersUntilTheNodesHaveBuiltItsForest`, and `BackupIT.restoreIntoAClusterOfAnotherSizeGivesTheSameSummaryEvenIfItBreaksOff`, which had asserted the partial answer.

**Cost:** A restore that stops at a conflict keeps the empty cluster from answering until some restore has finished. The command needs a cluster at the feature level of 0.3.1.
