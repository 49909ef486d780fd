# Okta's sign-in through another provider gave no link

**Found by:** an independent test of the sources and senders.

**How it showed:** It counted as `other_kind`.

**Cause:** Its actor is Okta itself, and targets were not read.

**Fix:** If the actor is no user, the first of four targets that is one counts.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
