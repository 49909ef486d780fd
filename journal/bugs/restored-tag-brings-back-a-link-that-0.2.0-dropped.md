# Restoring a lost tag can bring back a link that 0.2.0 had dropped (open)

- **Found by:** the review of [the repair of lost tags](tag-lost-at-purge-if-a-sent-tag-looks-numbered.md)
- **How it showed:** Under 0.2.0 a link had lost its tag, and a cut dropped it for that reason. The upgrade came before the purge. With its tag restored, the link is spared and
  is listed again, but it joins no group until the next cut or mute builds a new forest.
- **Cause:** Replicas apply an unpurged cut at every read, now to the repaired tags.
- **Fix:** None. The cut may have read the link before the tag was lost, and kept it, or afterwards, and dropped it. The stored link and the job are the same in
  both cases. Applying such cuts to the unrepaired tags would therefore delete links that were kept, and that the cut was meant to keep.
- **Test:** `ReadFilterTest.aRestoredTagUndoesNoCutThatIsDone`, which is expected to fail.
