# The console showed a search's groups under the watermark of its names

**Found by:** an independent review of the clients.

**How it showed:** Group sizes included links that came after the watermark in the panel's stamp. A name that a cut had just removed stayed in the table.

**Cause:** The names and their groups are two questions, and only the first was stamped.

**Fix:** The panel gives both watermarks if they differ, and leaves out names that have gone.

**Test:** `ConsoleTruthIT.aSearchSaysSoIfItsGroupsAreOfALaterWatermark`.
