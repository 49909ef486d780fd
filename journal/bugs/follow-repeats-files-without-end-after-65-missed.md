# `send --follow` sent over 64 missed files again and again

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to `send --follow`, which had caused it.

**How it showed:** They were newer than the empty log, and gave 258 links for 73 lines in 16 s.

**Cause:** Such files stay in every listing, and only the last 64 heads were remembered.

**Fix:** A head is kept for as long as a listing, also after a restart, would have its file.

**Test:** `MissedFilesTest.manyFilesThatAreNewerThanAnEmptyLogAreSentOnce`.
