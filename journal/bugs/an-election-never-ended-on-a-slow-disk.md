# An election never ended on a slow disk

**Found by:** an independent test of storage, on real processes.

**How it showed:** One disk of five took a second for each sync. After a leader's restart, a shard had no leader for 78 s, with all nodes up.

**Cause:** A vote takes two or three syncs, and a candidate waits 600 to 1,200 ms. Each retry began a term, which needed new syncs. By Ratis's source, a leader also steps down if its majority takes 1.2 s to append, and each term's first entry begins a file.

**Fix:** If a second term follows a slow write, the member stores a term 32 ahead, and votes in the terms before it without a write. After a restart it begins in that term, so it cannot vote twice.
A leader now counts a follower that confirms its term as having answered, and a follower gives no pre-vote while its leader's call lasts.
Waits that grow would be simpler. But Ratis fixes them when the log opens, and opening it again makes the member's vote count less.

**Cost:** a member that restarts with terms in store causes one more election. A network with round trips of over 600 ms is not helped.

**Test:** `VoteFileTest`. On real processes the shard took links 4 s after the restart, in one run. The two rules for slow appends have no test of their own.
