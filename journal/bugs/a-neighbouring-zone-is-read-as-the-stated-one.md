# A neighbouring zone's abbreviation was read as the stated zone

**Found by:** an independent test of the fixes to log formats, before their release.

**How it showed:** `EST` under America/Chicago was saved an hour late, without a warning.

**Cause:** An abbreviation meant the stated zone if any of its offsets was that zone's in winter or in summer.

**Fix:** Only the zone's own abbreviations mean it. Any other gives its own offset, and the stated zone only chooses among several. In the Americas outside Cuba, `CST` and `CDT` are North America's.

**Test:** `OwnZoneTest`.
