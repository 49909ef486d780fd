# "Try again" undid a newer change

**Found by:** an independent test of the console.

**How it showed:** The reply to setting a hold was lost, and a colleague widened the hold. **Try again** narrowed it, and a cut then deleted ten held links. The same steps put back a lifted mute.

**Cause:** The button made a new request, with a new revision and a new idempotency key.

**Fix:** A change is made once, with its body, revision and key, and every try sends those.

**Test:** The three `tryingAgain…` tests of `ConsoleRevisionsIT`.

**Cost:** None.
