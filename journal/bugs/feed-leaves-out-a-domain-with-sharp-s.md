# A feed's domain with ß was not watched

**Found by:** an independent test of feeds.

**How it showed:** `straße.example` was left out, and its `xn--` form was not watched in Unicode.

**Cause:** The JDK has only IDNA 2003, which makes `strasse.example` of it.

**Fix:** ICU converts domains by UTS 46. That adds a library of 14 MB.

**Test:** `FeedTest.aDomainIsNeverWatchedAsAnotherOne`.
