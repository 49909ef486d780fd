# Python's `links` and `tree` were silent about a name that is no entity

**Found by:** an independent test of the clients.

**How it showed:** `links("10.1.2.3")` gave an empty list and no `UnknownEntity`, although `host:10.1.2.3` existed.

**Cause:** The warning came only from a reply's `unknown`, which pages of links and of trees lack.

**Fix:** If such a listing has no rows, the client looks its names up, as the command line does. `path --format` now also notes an unknown name.

**Test:** `test_links_trees_and_watches_warn_of_a_name_without_its_prefix`.
