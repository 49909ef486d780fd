# A list of tags in a CSV file from pandas became one tag that no hold matched

**Found by:** an independent test of the clients.

**How it showed:** `['incident-7']` was saved as a tag of those very characters, so a cut did not spare the link.

**Cause:** Only `;` and JSON's lists were known.

**Fix:** A cell that begins with `['` and ends with `']` is a list of tags.

**Test:** `NoWrongLinksTest.csvTagsAsPandasWritesThemAreTags`.
