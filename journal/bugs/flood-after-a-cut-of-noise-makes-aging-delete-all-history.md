# After a cut of noise, a flood made aging delete all old history

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

**Found by:** an independent test of the fixes for deletion.

**How it showed:** Nine tenths of a stream had been cut. A sensor then sent three times the stored links, and aging left none of 4,500 old ones.

**Cause:** [An attempted fix](aging-takes-a-steady-stream-for-a-flood-if-noise-is-cut-earlier.md) compared the old links that had arrived with the young ones that were still stored.

**Fix:** That attempt is undone.

**Test:** `MinimumAgeTest`'s case of a flood covers the rule that is back. None has a cut of noise before the flood.
