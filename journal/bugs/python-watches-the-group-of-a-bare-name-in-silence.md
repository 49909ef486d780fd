# Python set a watch on the group of a name without a prefix, and did not warn

- **Found by:** an independent test of exports and feeds.
- **How it showed:** The watch never alerted.
- **Cause:** Only `watch` had the check.
- **Fix:** `watch_groups` shares it.
- **Test:** `test_links_trees_and_watches_warn_of_a_name_without_its_prefix`.
