# `kafka` did not warn of an added partition's expired messages

**Found by:** an independent test of the clients.

**How it showed:** 50 of 150 were saved, and no gap was counted.

**Cause:** Such a partition began at its oldest message.

**Fix:** It begins at offset 0, so the usual check finds the gap.

**Test:** `GroupMemberTest`.

**Cost:** None.
