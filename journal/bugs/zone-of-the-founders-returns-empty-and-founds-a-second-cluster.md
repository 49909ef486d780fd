# The founders returned with empty disks, and founded a second cluster

**Found by** an independent test of storage.

**How it showed.** A cluster grew from three nodes in one rack to seven in three zones. The first rack came back with empty disks after its replicas had been replaced. Its nodes called themselves healthy, denied a saved link, and acknowledged links that the real cluster never got.

**Cause.** Nodes founded a cluster whenever none in their `members` setting knew of one, and that setting still listed only the founders. No living member called them.

**Fix.** Founding takes [a file that the node then deletes](../founding-once.md). Every member also calls the others in turn, and a node without metadata asks the caller for it.

**Test.** `ClusterFounderTest`. `LockoutIT` founds a cluster again on an emptied folder, and now creates the file for that.

**Cost.** Each node sends two small requests a second. Nodes that rely on the file from `init` found their cluster five seconds later. Under the systemd unit, in Kubernetes and with settings written by hand, the operator creates the file.
