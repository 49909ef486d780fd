# `check` called a folder sound that had lost its audit log

**Found by** an independent test of the operator's tools.

**How it showed.** With the files of `history/audit` gone, `check` exited with 0. A cluster of one was then never whole.

**Cause.** Only the controller's state said how far the audit log reaches.

**Fix.** A node notes the newest file of its audit log in `audit-mark`, and `check` compares the log with that. A folder that this release has never run on has no mark.

**Test.** `CheckIT.findsADamagedMarkAndMissesTheAuditLog`.

**Cost.** One new file, which earlier releases ignore. It is written once for every 128 KB of the audit log.
