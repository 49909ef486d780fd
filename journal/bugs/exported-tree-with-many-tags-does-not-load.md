# An exported tree with a link of over 16 tags does not load again (open)

**Found by:** an independent test of the clients.

**How it showed:** `send` refused a tree that `export` had written, after a tagging had given a link its 17th tag.

**Cause:** Taggings may give a link 516 tags, and a sender only 16.

**Fix:** None yet. The limit on senders is a promise too, so loading such a link needs a way of its own, as `restore` has.

**Test:** `KnownAnswerIssuesIT.aLinkOfATreeLoadsAgainAfterATaggingHasGivenItASeventeenthTag`, which is expected to fail.
