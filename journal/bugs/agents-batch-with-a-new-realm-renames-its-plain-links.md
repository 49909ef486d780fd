# A new realm in an agent's batch renames that batch's plain links

**Found by:** an independent test of names.

**How it showed:** `account:zed@mill.example` was stored as `account:zed@mill`.

**Cause:** Packed links no longer show their format when they are renamed.

**Fix:** The parser notes which links came from logs (`LogLinks`), and only those are renamed.

**Test:** `NamesInLogsTest.aPlainLinkKeepsItsNamesBesideARealmsFirstLogon`.

**Cost:** None.
