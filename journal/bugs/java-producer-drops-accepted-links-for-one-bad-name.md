# One bad name made a Java producer drop some 2,000 good links that it had accepted

**Found by:** an independent test of the senders.

**How it showed:** A name with a tab had its whole batch refused, and the producer ended.

**Cause:** `send` checked nothing, and a batch is saved whole or not at all.

**Fix:** `send` checks the link against the contract's limits, and refuses it alone.

**Test:** `ProducerKeepsLinksTest.invalidLinkIsRefusedAloneAndTheProducerGoesOn`.
