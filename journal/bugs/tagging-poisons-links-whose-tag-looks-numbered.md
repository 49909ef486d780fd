# A tagging made a chunk unreadable if a link was sent with a tag such as "1 day"

- **Found by:** an independent test of deletion
- **How it showed:** A link was sent with the tag "1 day", and job 1 added the tag "day". After the purge, questions about any
  link of that chunk got 503, and the next cut stopped the nodes.
- **Cause:** A purge stores an added tag as "1 day", after a separator. It appended that entry only if the list lacked it, and
  looked among the sent tags too. The list then ended with the separator, which every reader took for a number.
- **Fix:** `MaterializedTags` puts an entry after the separator whatever the sent tags are, so the stored form is unchanged. For
  stores that are already written wrongly, `LostTagRepair` finds the sent tags that look numbered, looks up that job, and applies
  it to those links again. Reads and purges both go through it.
- **Test:** `ReadFilterTest.aSentTagThatLooksLikeTheStoredFormOfAnAddedOneChangesNothing` and
  `tagsThatVersion02LostInAPurgeAreRestored`.
- **Cost:** A read of a tagged link with such a tag needs that job from the archive, and waits while a new node copies it.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
