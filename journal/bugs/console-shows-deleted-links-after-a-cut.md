# The console listed and exported links after a cut had dropped them

**Found by:** an independent test of the console.

**How it showed:** An entity was open while a cut finished. **Start from the first page** listed 300 deleted links, and the CSV named their ends.

**Cause:** An investigation kept every listing for as long as it was open, and served retries and exports from those rows.

**Fix:** An investigation starts again from its address when the status shows another serving generation. An expired cursor drops all its listings.
An export always asks again.

**Test:** `ConsoleCanvasIT.anOpenInvestigationNeitherListsNorExportsWhatACutHasDropped`.

**Cost:** A cut or mute clears the steps that could be undone, and ends an export that is under way.
