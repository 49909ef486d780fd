# Zeek's remote call without a pipe was skipped in silence

**Found by:** an independent test of the fixes to log formats, before their release.

**How it showed:** A record of `dce_rpc` without `_path` and `named_pipe` got success and gave no link.

**Cause:** The log was known only by that optional field, and on ports 135 and 445 the record passed for an empty logon.

**Fix:** `endpoint` and `operation` show the log too.

**Test:** `NoSilentDropsTest`.
