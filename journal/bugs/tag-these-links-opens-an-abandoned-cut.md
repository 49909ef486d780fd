# "Tag these links" opened an abandoned cut

**Found by:** an independent test of the console.

**How it showed:** A user followed that link, rewrote the form as a cut, and left. The same link then showed the cut.

**Cause:** The new drafts were put back whenever the address was the one at which they had begun. No release had this.

**Fix:** If an address fills the form in, a draft returns only in the history entry in which it was typed.

**Test:** `ConsoleRevisionsIT.aLinkFillsAFormInAfreshThoughAReloadKeepsItsEdits`.

**Cost:** None.
