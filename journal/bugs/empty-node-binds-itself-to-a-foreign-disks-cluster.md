# A node with an empty disk joined the cluster of a foreign disk beside it

**Found by** an independent test of [cluster ids](disk-of-earlier-cluster-with-same-settings-is-accepted.md), before they were released.

**How it showed.** After a stop of all, one node had an empty disk and another a disk of an earlier cluster, and these two started first. The empty one took the old cluster's id, and its own cluster then refused it.

**Cause.** An empty node adopted the first metadata that any member offered, and that binds its folder for good.

**Fix.** `MetadataOffers` accepts a cluster from a member that reaches its controller, or from most of the other members. Once all have answered, or 30 s after the first offer,
most of the offers are enough, since the controller may be waiting for this node's vote. So a foreign disk that is the only one up for that long still wins, and the empty node must be emptied again.

**Test.** `MetadataOffersTest`.

**Cost.** While there is no controller and half of the listed members are down, an empty node waits 30 s before it joins.
