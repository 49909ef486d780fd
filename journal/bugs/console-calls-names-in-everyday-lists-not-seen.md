# The console called known names in everyday lists "not seen"

**Found by:** an independent test of the console.

**How it showed:** It missed `HR-PC-22` stored with capitals, two columns of a spreadsheet, bullets, `laptop-7, svc-backup`, JSON objects, and `bob[at]evil[.]example`. A typed list counted as one entity.

**Cause:** A bare name got its prefixes only in lower case. A line without an address or a domain was one name. Two functions undid defanging by different rules.

**Fix:** Names are also tried as they were pasted. Every plain word is looked up. A line that is unknown as a whole is split if one of its pieces is known. One function undoes all defanging.

**Test:** `ConsoleListsIT`.

**Cost:** A list with many different words takes more lookups.
