# A feed's international domain was watched as another domain

**Found by:** an independent test of watches.

**How it showed:** A feed had `straße.example`, and the unrelated `strasse.example` alerted.

**Cause:** `java.net.IDN` follows IDNA 2003, which changes ß, ς and the two joiners.

**Fix:** In part. Such a domain is left out and counted, with the advice to write its `xn--` form. Encoding it would need a library for IDNA 2008.

**Test:** `FeedTest.aDomainIsNeverWatchedAsAnotherOne`.

**Still open:** A log that writes a domain in Unicode does not match its `xn--` form. `FeedTest.anInternationalDomainIsAlsoWatchedAsALogMayWriteIt` shows it.
