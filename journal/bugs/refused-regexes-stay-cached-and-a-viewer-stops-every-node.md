# Refused regular expressions stayed in a cache, and 60 questions stopped a node

**Found by:** an independent test of access control.

**How it showed:** Each of 60 short questions got 422 for a pattern that was too large. The node then ran out of heap.

**Cause:** A pattern was compiled through the cache to learn its size, and the cache counted entries and not bytes. A
refused program could take 7 MB.

**Fix:** A program that is too large to accept is never cached, and the cache holds 8 MiB by weight.

**Test:** `RegexCacheTest`.
