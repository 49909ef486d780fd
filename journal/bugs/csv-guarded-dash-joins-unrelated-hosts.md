# A dash with a spreadsheet's apostrophe joined unrelated hosts

**Found by:** an independent test of the sources and senders.

**How it showed:** Two hosts were connected through the entity `'-`.

**Cause:** The cell was judged with its guard.

**Fix:** It is judged without. `System.Object[]` and `(missing)` are missing values too.

**Elsewhere:** An empty list, `[]` or `{}`, was still saved as a name. A later check of like cases found that, and both are missing values now. `NULL` as a tag, kind or sensor stays text, since it joins nothing.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
