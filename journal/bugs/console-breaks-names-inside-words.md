# The console breaks names in the middle of a word

**Found by:** an independent test of the console. It is open.

**How it shows:** At 1280 pixels, an entity's table of links gives each name 149 pixels, and `host:fileserver01.depot.example` wraps at any letter. No text is lost.

**Cause:** Browsers do not wrap at a colon, a dot or an @ between letters, so names may wrap anywhere.

**Options:** A `<wbr>` after each such mark should mend it, but changes how every table shares its width. That was not tried, since each page would need a look before a release.

**Test:** `ConsoleListsIT.aNameWrapsOnlyBetweenItsWords` is expected to fail.
