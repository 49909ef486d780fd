# One disk from before a wipe and restore overwrote the new cluster

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was founded again with the same settings, and one node then came back with its old disk. The other two went over to the old cluster's links, or lost their controller.

**Cause.** A cluster's identity was only the name in its settings. Raft took the foreign logs for its own, and their higher terms won.

**Fix.** `ClusterId` is a hash of the secret key that each founding makes, so folders of 0.1 and 0.2.0 have one too. A folder is bound to the first id that it meets, in a file of its own,
and takes no metadata with another. The handshake carries the id, and nodes with different ids exchange no request. A node with an empty disk has no id:
it announces the one that it learns on every open connection, and relays nothing before. A node that has not reached its controller, and finds most members in one other cluster, exits with 2 and says why.

**Test.** `TcpRpcTest.norIsOneOfAnotherClusterWithTheSameName`, `aNodeThatJoinsOneClusterIsNoLongerServedByAnother`, and two in `MetadataCacheTest`.

**Cost.** The handshake has a new field, and the folder a new file, `cluster-id`. Founders that cannot reach each other directly wait until they can.
