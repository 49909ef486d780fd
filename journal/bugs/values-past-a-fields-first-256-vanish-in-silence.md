# A log field's values after the first 256 gave no link, and the reply did not say so

**Found by:** an independent test of the senders.

**How it showed:** A domain hid its address behind 256 other answers.

**Cause:** `LogFieldValues` dropped them, to bound its memory.

**Fix:** The limit is 16,384, more than a DNS message has room for. A record with more is unreadable, which the
reply reports.

**Test:** `NoWrongLinksTest.paddingHidesNoAnswer`.
