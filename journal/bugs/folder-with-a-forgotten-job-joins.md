# A folder joined with the outcome of a job that the controller had forgotten

**Found by** a review of the known issues.

**How it showed.** The guide said that answers can be wrong after going on from older disks.

**Cause.** The controller gives a lost job's number to the next job. An update leaves out the jobs whose numbers a node knows, so that node kept the lost job in the new one's place, and its replicas took the new one for purged. Names of the forest's files are used again too.

**Fix.** After an accepted loss a node fetches all jobs again, and exits if one that it saw end is missing or differs. A node with `trust-disk = despite-loss` deletes its forest. A backup takes no base from before that loss.

**Test.** `MetadataCacheTest.aFolderWithAJobThatTheClusterForgotDoesNotJoin` and `TrustedDiskTest`.

**Cost.** If only such folders have some shard, the operator must restore a backup. The forest may be rebuilt, and the next backup is full.
