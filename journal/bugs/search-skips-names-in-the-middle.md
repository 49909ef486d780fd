# A search left out thousands of names in the middle of its list

**Found by:** an independent test of answers.

**How it showed:** One shard had more matching names than fitted its reply, and another had later ones. The answer had 10,000 sorted names and
lacked 3,092 between them, so those seemed to be no entities. A shard that ran out of time left such holes too.

**Cause:** A shard said only that its list was cut short, and not where. `NameSearch` merged all lists and took the first names. A shard also read
its index one run after another, so a list that ran out of time was right up to no key at all.

**Fix:** A shard's reply names the key below which it has every name, and the merged list ends at the lowest such key, or at the first name that
could not be verified. `FindNamesTask` scans the unindexed links first, and then reads all runs side by side in the order of their keys.

**Test:** `TightBudgetTest.aSearchHasNoHolesHoweverLittleMemoryOrTimeItGets`. The simulation now demands that every search is a prefix of the true list.

**Cost:** A search that runs out of time in the unindexed links has no rows, with `complete: false`. It used to have some.
