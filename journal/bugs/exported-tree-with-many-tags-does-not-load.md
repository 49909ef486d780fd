# An exported tree with a link of over 16 tags did not load again

**Found by:** an independent test of the clients.

**How it showed:** `send` refused a tree that `export` had written, after a tagging had given a link its 17th tag.

**Cause:** Taggings may give a link 516 tags, and a sender only 16.

**Fix:** [An admin may now load such an export](../tables.md). Version 0.2.1 had no fix, for these reasons. The limit on senders is a promise too. Dropping tags from the export could expose a link to a cut that spares them, and sending it as two links
would change the counts. Loading it needs a route of its own, as `restore` has.

**Test:** `KnownAnswerIssuesIT.aLinkOfATreeLoadsAgainAfterATaggingHasGivenItASeventeenthTag`.
