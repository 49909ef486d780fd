# The console missed a quoted cell that followed a stray quote

**Found by:** a reading of the console's code, and then shown in a browser.

**How it showed:** A pasted row such as `9.9.9.7,5" disk,"Miller, J"` gave "0 known", though the entity `Miller, J` existed. A cell such as `"account:miller, jo@corp"` was split at its comma.

**Cause:** Quotes were paired from the start of the line. The stray one took the cell's opening quote for its end.

**Fix:** A quote that touches a word from outside pairs with none. Whatever stands in quotes between two separators is also looked up, whatever comes before it. No earlier reading of the quotes is dropped from that lookup.

**Test:** `ConsoleTruthIT.aStrayQuoteHidesNoQuotedCellAfterIt`.

**Cost:** None.
