# A Greek domain in capitals was watched and sought as another domain

**Found by:** the project's own review.

**How it showed:** A feed's `example.ΟΔΟΣ` was watched as `example.οδος`, while a browser visits `example.οδοσ`. The console's lists did the same.

**Cause:** The text was put in lower case before UTS 46 mapped it. The lower case of a word ends in ς, which UTS 46 keeps apart from σ.

**Fix:** Feeds fold only ASCII themselves, as the log formats do. The console turns Σ into σ first. We compared both orders for every character with ICU 76, and only Σ differs.

**Test:** `aDomainInCapitalsIsTheOneThatABrowserWouldVisit`, in `FeedTest` and `ConsoleListsIT`.
