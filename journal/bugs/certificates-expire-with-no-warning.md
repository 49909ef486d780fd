# Certificates could all expire with no warning

**Found by:** an independent test of sick machines, by reading the code.

**How it showed:** A node ran past its certificate's end, and the status had no warning.

**Cause:** The date was checked only at a start, and open connections outlive it. Certificates that one `init` made all end together, and from then on each broken connection stays broken.

**Fix:** A running node reports a certificate that ends within 60 days, and the status names the node and the date.

**Test:** `PeerTrustTest.aNodeThatRunsIntoItsCertificatesLastSixtyDaysWarns` and `HealthWatchdogTest.aFaultThatStopsNoWorkOnlyReachesTheStatus`.

**Cost:** In those days, one small request a second to each member of the controller.
