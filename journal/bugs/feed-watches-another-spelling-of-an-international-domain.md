# A feed's international domain was watched as another domain

**Found by:** an independent test of watches.

**How it showed:** A feed had `straße.example`, and the unrelated `strasse.example` alerted.

**Cause:** `java.net.IDN` follows IDNA 2003, which changes ß, ς and the two joiners.

**Fix:** Such a domain is left out and counted, with the advice to write its `xn--` form. Encoding it would need a library for IDNA 2008. Every other international domain is watched in both forms, since a log may write either.

**Test:** `FeedTest.aDomainIsNeverWatchedAsAnotherOne` and `anInternationalDomainIsAlsoWatchedAsALogMayWriteIt`.

**Cost:** An international domain counts as two names.

**What remains:** A domain with ß, ς or a joiner that a feed gives in its `xn--` form is watched only in that form.
