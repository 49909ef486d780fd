# What became of the suspicions about the controller

An independent reading of the controller left these suspicions, none of which had been shown.

| Suspicion | Outcome |
|---|---|
| A policy that fails at every try is not named in the status. | [Fixed](bugs/policy-that-always-fails-is-not-named.md). |
| A token expires during a jump of the clocks. | [Fixed](bugs/token-expires-by-a-time-in-doubt.md). |
| Aging submits its cut under other holds than it counted with. | Gone: the cut now carries the holds of the count, and the controller compares them. |
| A node dates links by the old time for one heartbeat after `clock confirm`. | Read only. A recorded jump covers all links that were dated before it, so those do not look old. |
| A tagging may pass a cut although the serving generation of a view reads its tag. | Read only. Each generation has its own list of harmless jobs, made from its own selection, so it would not answer as fresh. |
| A node that wakes answers or commits by old metadata. | The reads of the cache without a version were gone through in the packages `query`, `view`, `job`, `ingest` and `shard.read`. They choose a route, read what never changes, or are checked again by the replica or the controller. No further fault was found. |
