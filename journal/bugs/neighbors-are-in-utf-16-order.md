# Neighbours were in another order than search results

**Found by:** an independent review of answers.

**How it showed:** A name with an emoji came before one with a full-width letter among neighbours, and after it in a search. A client that merges sorted listings went wrong.

**Cause:** Neighbours were compared as Java strings, by UTF-16 code units.

**Fix:** They are compared by code points, which is the order of their bytes (`NameOrder`).

**Test:** `TightBudgetTest.neighboursComeInTheOrderOfTheirBytesAsSearchesDo`.
