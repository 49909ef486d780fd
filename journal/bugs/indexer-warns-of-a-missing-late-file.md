# The indexer warned of a missing late file

**Found by** the fault tests of 0.3.

**How it showed.** Three runs logged the warning once. No check failed.

**Cause.** By reading, a merge measured its inputs' files without the index's lock, while a purge or a copy could delete them.

**Fix.** `LinkIndex.fileBytes` takes the lock, and gives the merge up quietly if the run is gone.

**Test.** None. The race was not reproduced, so it may not be the only cause.

**Cost.** None.
