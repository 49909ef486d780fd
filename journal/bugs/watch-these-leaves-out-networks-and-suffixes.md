# "Watch these" left out networks and suffixes

**Found by:** an independent test of the console.

**How it showed:** Of a pasted domain, network and suffix, only the domain was watched, with no word.

**Cause:** The button took its names from the table, which has no patterns.

**Fix:** It adds the patterns.

**Test:** `ConsoleRevisionsIT.theNetworksAndSuffixesOfAListAreWatchedToo`.

**Cost:** None.
