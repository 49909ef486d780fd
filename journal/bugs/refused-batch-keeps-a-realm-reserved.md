# A refused batch kept a realm's short name reserved

**Found by:** an independent test of names.

**How it showed:** The realm stayed in the table though no logon of it was saved.

**Cause:** The release was tried once. It could fail, or overtake a reservation that had timed out.

**Fix:** In both cases the gateway releases again, up to five times within six minutes. If the gateway dies first, nobody knows whether the batch was saved, so the name must stay.

**Test:** `RealmReservationTest`.
