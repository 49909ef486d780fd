# A watch on a target without its prefix got no warning

**Found by:** an independent test of the clients.

**How it showed:** `watch add --to 10.0.0.7` succeeded in silence, and could never alert.

**Cause:** The command checked only the first list. It also took `fe80::1` and URLs for names with a prefix, and Python checked nothing.

**Fix:** The command, the console and Python check both lists, by one rule.

**Test:** `WatchOptionsTest`, and `test_links_trees_and_watches_warn_of_a_name_without_its_prefix` in Python.
