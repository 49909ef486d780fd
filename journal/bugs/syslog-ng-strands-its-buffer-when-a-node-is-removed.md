# The documented syslog-ng configuration lost a worker's buffer when a node's URL was taken out

**Found by:** an independent test of the fix that added the buffer.

**How it showed:** Records waited on disk, and the operator lowered `workers` to match the URLs, as the page said. 5,000 of 19,000 were never sent.

**Cause:** Each worker has a buffer of its own, and syslog-ng never opens that of a worker that is gone.

**Fix:** The configuration has one worker, which moves on to the next URL when a node fails.

**Test:** `SyslogNgIT` runs the page's configuration, with a node killed and another frozen. It does not change `workers`.

**Cost:** A shipper sends one batch at a time, to one node. While a node is frozen, it stalls for about 8 s now and then.
