# A dash with a spreadsheet's apostrophe joined unrelated hosts

**Found by:** an independent test of the sources and senders.

**How it showed:** Two hosts were connected through the entity `'-`.

**Cause:** The cell was judged with its guard.

**Fix:** It is judged without. `System.Object[]` and `(missing)` are missing values too.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
