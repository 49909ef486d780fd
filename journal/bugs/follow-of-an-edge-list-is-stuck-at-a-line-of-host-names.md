# A followed edge list was stuck at a line of host names

**Found by:** an independent test of the fixes to senders.

**How it showed:** A batch from the middle of a file began with `web02 db01` above addresses, and was refused at every start.

**Cause:** The new check for a title took each batch's first line for the file's.

**Fix:** The refusal is undone, and a warning takes its place. A stopped sender or a dropped batch is worse than one link between the words of a title.

**Test:** `EdgeListFormatTest.aBatchMayBeginWithTwoPlainNamesAboveAddresses`.

**Cost:** Such a title is a link again, so `aTitleAboveOnlyAddressesIsNoLink` is expected to fail. A fix needs to know where a file begins.
