# A batch is acknowledged once all three replicas have it

- **Decision:** a shard's leader reports its progress only when every follower has synced it. A follower that takes 1.2 s is passed over, and the same report tells the controller, so the status is no longer healthy.
- **Stands:** yes.
- **Evidence:** simulated, shown on real processes, and timed before and after.
- **Repeat it:** `ThirdReplicaTest` and `ShardLeaderTest`. Set `ReplicaWait.PATIENCE_MILLIS` to 0 to see the loss.

## The problem

Raft commits on two of three. In a healthy cluster of five under load, one replica was stopped for 0.8 s and the other two then lost their disks. The shard never elected a leader again, in two runs of two.
[An earlier argument](losses-that-stay.md#both-disks-that-have-a-link-are-lost) said that no fix exists. It covered only a third replica that is away, and was wrongly taken for one that lags too.

## Options

| Option | Outcome |
|---|---|
| Complete each append only when all followers have it | Tried earlier. The next entry waits too, and a stopped member stops the log. |
| Wait until the controller has the follower as down or slow | Not built. A silent node is down after 2 s, and one that only its leader cannot reach never is. |
| Ask the controller to shrink a stored set of replicas, as Kafka does | Not built. Every acknowledgement here passes through the controller anyway, so the report can carry the names. No election reads them: the controller's floor already keeps a short replica from leading. |
| **Hold the report back, and name those that were passed over** | Chosen. The log goes on meanwhile, so the cost is the slower follower's sync instead of the faster one's. |

## Details

- Each entry's progress is queued with its own time. With one timer for each report, a batch that just missed a report could wait twice.
- A follower is awaited if it has all that was released before. So a frozen, cut-off or catching-up one holds batches once, and no state says who is in step.
- A node that is down or stopping gets 10 ms, since the status is unhealthy already. So does one that is marked as slow, but only once a report has named it (see below).
- Ratis has no event for a match index, so `FollowerProgress` makes one from the replies that pass through the transport. At first the leader looked every millisecond.
- Ratis raises a match index only when it sends entries, so a follower's commit index counts too. Otherwise one that caught up in an idle shard might stay named.

## What it costs

Nothing that these runs could show. Eight pinned nodes took 600,000 links a second of ordinary traffic, on a machine that ran nothing else.
The commits `b23e9d08` and `04749aa2` took turns with `bin/bench --nodes 8 --pin 0 --warm-up 25 --duration 20 --rate 600k`. No answer was wrong.

| In ms, for each run | Before | After |
|---|---|---|
| Slowest 1% of acknowledgements | 480; 422; 524 | 357; 408; 435 |
| Slowest 1% from sending to a fresh answer | 612; 479; 498 | 411; 481; 504 |
| The median of those | 253; 292; 262 | 221; 252; 371 |
| Slowest 1% of questions | 262; 268; 821 | 257; 270; 1,747 |

We expected a longer tail. The lower figures are no gain, since waiting cannot make an acknowledgement sooner: the runs differ more than the change does.
All nodes shared one disk and had no network between them, so replicas were unusually alike. Separate machines, a scan and a full core were not measured.

A link later seemed to cost 7 to 9% more CPU than in 0.3.1, and the leader's look every millisecond was a suspect. Switched in turns on three busy nodes, that look cost 2%, which is within the noise: 7,837, 7,335, 7,237 and 6,103 ns a link, against 7,368, 6,752, 6,858, 6,731 and 7,261.
The other suspect was the reading of times, but a plain link passes only two more comparisons for it. With the event, a profiled run had 8,527 ns against 8,567 for 0.3.1, and the same requests. So no cause was proved.

## A node that is marked as slow

A node keeps its slow mark for 30 s or more after it is well, and the status is healthy meanwhile. At first such a node got only 10 ms, so any short stall opened the window.
An independent test met this on real processes: a marked replica was cut off for 0.8 s, two disks were wiped, and the shard stopped. `ThirdReplicaTest` now has that case, and failed before the fix.

| Option | Outcome |
|---|---|
| Name a marked node for as long as its mark lasts | Not built. Every mark would make the cluster unhealthy for half a minute after its cause. |
| Full patience for a marked node that was last in time | Not enough. A disk that takes 450 ms is always within 1.2 s, so it would hold every batch. And a node that is slow by fits would hold batches again and again. |
| **Full patience until a report has named it** | Chosen. A marked node is named when it has answered, but over 50 ms late. At that moment it has every acknowledged link. It stays named until it is in time 5 s after its last late answer, or loses its mark. |

So a slow node holds up one entry after it is marked, and one that is slow by fits at most one in 5 s. `SlowNodeTest` passes unchanged.

## What stays

If two disks go while the status is not healthy, the newest links may have been on those two only. Until an upgrade from 0.3.1 is finalized, leaders wait alike, but their reports cannot name a follower.

The simulation's model took any election without a committed entry for a violation. With two disks gone, entries that were committed and never acknowledged do vanish. `Fleet.wipeAtOnce` tells the model so, and the random runs do not use it.
