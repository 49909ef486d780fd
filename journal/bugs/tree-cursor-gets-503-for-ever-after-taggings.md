# After a few long taggings, a tree's cursor got 503 for ever

**Found by:** an independent test of answers.

**How it showed:** Every later page was refused with "Send it again". The cursors of links got 409, but blamed a cut that nobody had ordered.

**Cause:** A page shows tags as of its watermark, which is impossible once a later tagging has left the metadata. Only the cursors of links checked for that.

**Fix:** A tree's cursor makes the same check, and gets 409. The message gives the true reason.

**Test:** `HistoryIT.aTreesCursorExpiresOnceTheTaggingsAfterItHaveLeftTheMetadata`.
