# One sensor's producers could fill the heaps of a cluster that had shrunk

**The fix below is superseded** by [producers on disk](../producers-on-disk.md): a table that is too large for its share of the heap now spills.

**Found by:** an independent test of access control.

**How it showed:** On a cluster founded with ten nodes and shrunk to three, 786,000 producers with long names left 400
of 425 MB of heap in use.

**Cause:** The limit supposed three replicas on each node, and names of usual length. Each node had ten, and the names
took more than all the rest.

**Fix:** The limit follows the number of members, and a producer takes one more place for each 128 bytes that its name
takes on the heap. Producers that were remembered before the cluster shrank are kept until they expire, since forgetting
one could count a batch twice.

**Test:** `ProducerDedupTableTest`.

**Cost:** A cluster with fewer nodes than shards remembers fewer producers.
