# No gap was offered for links that the last replica had yet to fetch

- **Found by:** an independent test of storage, on real processes. The guide had named one form of it as a limit.
- **How it showed:** two disks went while the third replica had a snapshot, and not the links before it. The shard went on taking links, every question got 503, and the status said that answers would be back by themselves. Accepting another gap left the forest waiting too.
- **Cause:** a gap was offered only if no log reached the shard's floor. This log did.
- **Fix:** each replica reports its first missing links once every source has failed to supply them. If all are stuck at one position, the status offers that stretch, a *hole*, under the same command. Accepting it lists it in the shard's epoch and gives up the forests.
  Each replica then makes those positions vacant, and serves nothing until it has. It checks every hole whenever it opens, since a disk that returns may have the links.
- **Options that lost:** an entry in the log would be missed by a replica that skips it with a snapshot. A new epoch does not help, since a returning disk has the same log. Discarding a replica that has the links could discard all three, if a disk returned just as the admin accepted.
- **What stays:** the table of producers still has the lost batches, so they must be sent again under a new producer.
- **Tests:** `AcceptedGapTest.linksThatTheLastReplicaHadYetToFetchCanBeGivenUpAndNeverReturn` and `aDiskThatReturnsBringsThoseLinksBackUnlessTheyWereGivenUp`.
