# Exact hubs miscounted names that collide under every key

**Found by:** an independent test of answers.

**How it showed:** A hub with six neighbours such as `200000000` and `3000000000` was listed with four, and `approximate: false`.

**Cause:** The counts took a hash table's fast hash for the name. It added the length to the seed, and a change of the first byte could cancel that.

**Fix:** Hubs are counted by SipHash (`NameFingerprints`), as entities are identified everywhere else. The table's hash is now private, and mixes the length first.

**Test:** `TightBudgetTest.namesThatDifferInLengthAndFirstByteAreDistinctNeighbours`.

**Cost:** SipHash is slower, so a sample of the same duration is somewhat smaller. That was not measured.
