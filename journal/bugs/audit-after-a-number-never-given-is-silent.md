# `audit --after` was silent about a number that the cluster had never given

**Found by:** a review of the same fix for alerts.

**How it showed:** `audit --after 9999` on a new cluster printed nothing and succeeded. A script that copies the log would skip a restored cluster's first 9,999 entries.

**Cause:** An empty page meant both "nothing new" and "no such entry".

**Fix:** After an empty page the command checks that the entry exists, and fails if not.

**Test:** `AccessIT.theAuditLogIsNotSilentAfterANumberThatItNeverGave`.
