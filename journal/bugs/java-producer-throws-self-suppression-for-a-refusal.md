# A Java producer's refusal left a `try` block as `IllegalArgumentException`

**Found by:** an independent test of the senders.

**How it showed:** In the README's `try (Producer ...)`, `catch (Refusal ...)` never ran.

**Cause:** `close` threw the same object that the block had just thrown, which Java cannot add to itself as
suppressed.

**Fix:** Each call throws a copy, which is in doubt if any failed batch is.

**Test:** `ProducerKeepsLinksTest.refusalLeavesATryBlockAsItself`.
