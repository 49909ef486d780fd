# The web logs of Palo Alto and FortiGate gave no link to the domain

**Found by:** an independent test of the sources and senders.

**How it showed:** They gave `tcp/443` to an address, so a watch on the domain saw nothing.

**Cause:** A URL had to begin with its scheme.

**Fix:** It may be quoted, lack its scheme, or be a path on `dhost`. A bare name is still no URL, except in Palo Alto's URL log, as it is often a file's.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
