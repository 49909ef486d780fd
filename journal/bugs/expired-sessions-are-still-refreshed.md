# The cluster went on refreshing the tokens of expired sessions

**Found by:** an independent test of the guards.

**How it showed:** After a session had expired, `oidc-provider` still got a refresh for it at every check. That kept a working token on the members' disks.

**Cause:** An expired session stays in the metadata until somebody signs in, and the checks took all sessions.

**Fix:** They leave out those that have expired.

**Test:** `SignOnUpdaterTest.theTokenOfAnExpiredSessionIsNoLongerUsed`.
