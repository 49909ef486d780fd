# A replaced watch with targets alerted twice

**Found by:** an independent test of watches, and a review of the known limits.

**How it showed:** A watch that lost its targets alerted for each victim under its pattern, and again under an entity that nobody had listed. And a name that gave way to a pattern alerted a second time.

**Cause:** The entities that a pattern had found stayed as names of their own. In the second case the name left the watch, and was found anew.

**Fix:** A watch that loses its targets drops what its patterns found. A name that has alerted stays, as an entity of the pattern that replaces it.

**Test:** `ReplacedWatchTest`.
