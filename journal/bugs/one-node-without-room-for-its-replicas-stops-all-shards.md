# One node without room for its replicas stops the ingest of every shard

**Found by** a review of the fixes for full disks, by reading.

**How it showed.** A node that returns with an empty disk that is too small lacks more than it has free. Every shard then had a credit of 0 links, until that disk was full.

**Cause.** Each link counts against every disk that holds part of the forest. A full disk was left out, since stages retire without it, but not one that was bound to become full.

**Fix.** A disk whose replicas lack more than it has free is left out as well. Its own shards still wait, and the status says why.

**Test.** `DiskRoomTest.aNodeThatCannotHoldWhatItLacksStopsOnlyItsOwnShards`.
