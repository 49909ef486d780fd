# One indicator got a whole feed refused

**Found by:** an independent test of the fixes to watches.

**How it showed:** A feed with one long `xn--` domain got 422.

**Cause:** Its Unicode form had over 512 bytes.

**Fix:** That form is left out, since no entity can have such a name. The `xn--` form is watched.

**Test:** `FeedTest.aUnicodeFormThatIsTooLongForANameIsLeftOut`.

**Cost:** None.
