# A hold on a range of names missed a renaming

**Found by:** an independent test, which set a hold in each of 25 forms on one address, and then renamed that address by the assets and by a site.

**How it showed:** With a hold on `src >= "host:10.0.0.0" && src <= "host:10.0.0.9"`, both changes were accepted without a warning. The hold no longer kept that machine's new links.

**Cause:** A renaming was looked at only if it turned some test on a name from true to false. `a <= b` is compiled as `!(b < a)`, so leaving the range turns a test from false to true.

**Fix:** A comparison of order counts whichever way it turns. A name that enters a range is therefore refused too.

**The first fix was not enough.** A second independent test lost a link under that very hold. Names were tried only if some test was true of them, and inside a closed range both tests are false.
The first fix's test had called only the later step. Now a predicate with a bound has all its examples tried.

**Tests:** `NameTestsTest`, and the ranges in `RenamingGuardTest`.

**Not covered:** A name that enters an exclusion, as in `!src.startsWith("host:printer")`, passes on purpose: otherwise no printer could ever be added to the assets.
Tests of a name's length, and of text that joins both ends, as in `(src + dst).contains(…)`, cannot be checked, so [such a hold refuses every renaming](../renamings.md#holds).
