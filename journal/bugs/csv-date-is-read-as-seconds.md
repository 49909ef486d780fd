# A CSV date such as 20260101 became a time in 1970

**Found by:** an independent test of the clients.

**How it showed:** The links were saved without a word, and the next cut by age would drop them.

**Cause:** Any number was read as seconds or milliseconds since 1970.

**Fix:** In CSV, a number of 8, 12 or 14 digits that spells a date from 1900 to 2099 is unreadable. As a count it would lie before 1977 or after 2570. The other formats define their times, so they have no such doubt.

**Test:** `NoWrongLinksTest.csvDateWithoutSeparatorsIsNoNumberOfSeconds`.
