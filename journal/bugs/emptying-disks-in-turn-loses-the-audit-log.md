# Emptying the disks in turn lost the audit log

**Found by:** an independent test of the operator's tools.

**How it showed:** Each of three nodes got an empty folder once the one before was `whole`. About 150 of 1,500 audit entries were left.

**Cause:** `whole` did not ask whether a node had copied the audit log.

**Fix:** It does now. See [the same bug in a drain](drain-loses-the-audit-log-that-new-nodes-have-not-copied.md).

**Test:** The one named there.
