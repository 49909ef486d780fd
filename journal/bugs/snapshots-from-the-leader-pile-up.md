# Snapshots from the leader that were never installed stayed on disk for good

**Found by** an independent test of faults under load.

**How it showed.** After wipes and power cuts, a log's `tmp/` held up to 20 whole snapshots. The controller's can take tens of megabytes each, and hold webhooks' secrets.

**Cause.** Ratis gives each transfer a folder of its own, and deletes none that it does not install.

**Fix.** `LogRecovery` deletes them whenever the log is opened.

**Test.** `LogRecoveryTest.snapshotsThatWereNeverInstalledAreDeleted`.
