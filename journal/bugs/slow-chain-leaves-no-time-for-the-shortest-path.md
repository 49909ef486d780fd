# A slow chain in the forest left the search for a shortest path no time

**Found by:** the simulation.

**How it showed:** In a calm cluster, a path through retired stages was never proven shortest, however often it was asked for.

**Cause:** The documents give the search 1.6 s. That was counted from the question's start, and the forest's chain had taken over a second of it.

**Fix:** The search's time begins when the forest's chain is known. The answer still comes within 3.5 s.

**Test:** `SlowChainTest`.

**Cost:** If the forest is slow and the search finds nothing, the answer takes up to 3.5 s, and no longer up to 1.9 s.
