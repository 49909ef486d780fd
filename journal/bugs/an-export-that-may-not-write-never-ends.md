# An export to a store that refused its files ran for ever

- **Found by:** an independent test of exports and feeds.
- **How it showed:** After hundreds of replies of 403 it was still `running`, and no other export began.
- **Cause:** The 15 s were counted for each try at a task, and a task that stalls is taken away after 5 s.
- **Fix:** Each node counts by shard, across tries (`export.StoreFailures`). A shard comes back to a node only if no other replica has finished it, so one node without access still fails no export. A store that allows no deleting no longer fails an export that is whole.
- **Test:** `StoreFailuresTest`.
