# A member whose older disk ends in an uncommitted entry never catches up

**Found by** an independent test of recovery.

**How it showed.** A node was restored from a copy of its disk that had been made while it was a cut-off leader. It stayed "catching up" for good, and the leader spun.

**Cause.** The Ratis leader remembers how far the follower once got, and returns to that index after every other refusal. So its search for the last common entry alternated between two indexes.

**Fix.** `platform.raft.NextIndexSearch` rewrites each refusal to name the lowest index that the search has reached, so the search goes down until the logs match.

**Test.** `OldDiskTest`, on real Ratis.
