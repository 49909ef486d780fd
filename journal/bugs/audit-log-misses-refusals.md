# The audit log missed requests that got 403

**Found by:** a review of the documented limits.

**How it showed:** A 403 during an election, or in the last minute before a node was stopped, never reached the audit log.

**Cause:** The entry was sent once, and the sums only once a minute.

**Fix:** An entry is sent until the controller takes it, and a node that is told to stop sends its sums.

**Test:** `AuditServiceTest`.

**What remains:** A crash loses the last minute's count of repeats. [The first refusal on each route](crash-hides-which-routes-a-token-tried.md) is in the log by then, unless the controller was away too.
