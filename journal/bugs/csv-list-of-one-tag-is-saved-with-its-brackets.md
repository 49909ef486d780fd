# A list of one tag was saved with its brackets

**Found by:** an independent test of the sources and senders.

**How it showed:** A hold on `incident-7` missed the links tagged `{incident-7}`, and a cut dropped them.

**Cause:** A cell was a list only if it had a comma or a quote.

**Fix:** One pair of square or curly brackets around a cell makes its row unreadable, as longer lists do. `{}` is no tags.

**Test:** `VendorLayoutsTest`. A row of `CsvFormatTest` expected the tag `[1]`, and now has `[1`.

**Cost:** A tag in brackets must be given in a JSON list.
