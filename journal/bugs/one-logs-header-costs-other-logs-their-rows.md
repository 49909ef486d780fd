# One log's header cost other logs their rows, if the events named no file

**Found by:** an independent test of shippers.

**How it showed:** After the header of `dns.log`, 0 of 20 good rows of `conn.log` in the same request were saved, and the sender heard of no error.

**Cause:** Events without an origin counted as one file, and a row of another length was unreadable.

**Fix:** An agent's row that does not fit the header is read as if it had none: by a default or stated layout, or else it waits. That holds for flow logs too.

**Test:** `NoSilentDropsTest`.

**Cost:** An agent's rows under a header are also matched against two default shapes. A damaged row can now wait in the request that has its header, as it did in later ones.
