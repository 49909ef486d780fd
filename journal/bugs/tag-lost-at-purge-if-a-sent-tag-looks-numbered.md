# A purge lost an added tag if the link was sent with a tag such as "2 keep"

- **Found by:** an independent test of deletion
- **How it showed:** The link had a tag from job 1. Job 2 added "keep", which vanished at the purge. A cut then dropped the link,
  in spite of a hold on that tag.
- **Cause:** That of [the unreadable chunk](tagging-poisons-links-whose-tag-looks-numbered.md). With an earlier added tag the list
  stayed readable.
- **Fix:** The same. Lost tags come back on upgraded stores. Links that a cut has already purged for want of the tag do not.
- **Test:** The same two tests.
