# A new journal's name was never synced, so a power cut could force a rebuild of the forest

**Found by** an independent test of storage.

**How it showed.** Power failed on all nodes, and unsynced names were taken back, as POSIX allows. The newest journals were gone from every node, though the controller had their checkpoint.

**Cause.** `StageJournal.sync` synced only the contents, and the node reported them as durable.

**Fix.** A journal's first sync in each process also syncs its folder.

**Test.** `StageJournalTest.theFirstSyncAlsoMakesTheNameDurable`. `PowerCutIT` takes back names under load.
