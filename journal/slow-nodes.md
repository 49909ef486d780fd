# A node that is slow but alive

- **Decision:** every node probes its own CPU, disk and network. The controller marks a node that lags far behind its peers, and work moves off it.
- **Stands:** yes.
- **Evidence:** before and after, on separate machines. Two rules of comparison were replayed on recorded delays. The other rivals were only reasoned about.
- **Repeat it:** run `SlowNodeTest` (simulated) or `SlowNodeIT`. On eight machines, run `bin/bench --urls OTHER_SEVEN --token TOKEN --insist --rate 50k --warm-up 50 --duration 190 --timeline FILE`, and slow the eighth after 77 s.

## The problem

Raft replaces a leader that is silent, and the controller replaces a host that is silent. A machine that was slow but still answered kept all its
roles. Every batch waits for the controller's leader and every question for the ring's head, so one such machine slowed every client, and the status reported nothing.

## Options

| Signal | Verdict |
|---|---|
| Time the real work, such as commits and ring messages | Not built. Roles differ, so a busy head looks sick. Once its work has moved, a node gives no signal that it is well again. |
| The controller times the heartbeats | Not built. A leader on a slow network sees every other node as slow, and a slow disk does not show. |
| **Every node runs the same small probes** (`node.LatencyProbes`) | Each result can be compared across nodes, and it names the resource. |

The CPU probe sums how late a 50 ms timer fires, less the CPU time that the process used meanwhile, so the node's own load does not count. The disk probe
syncs one byte a second. The network probe takes the quickest reply of three peers, so a slow peer does not count either.

`SlowNodeDetector` marks a node whose delay has been four times that of its peers for five seconds. The mark is in the replicated metadata, because its first effect may be
that the controller's leader changes. A node keeps its replicas, since Raft commits without one slow follower. It is cleared after 30 s below half the threshold, and each relapse doubles that time.

## Results

Each row is one run of `1a0fc60` on eight one-core machines of its own, at 50,000 links/s of `office`. Clients used the seven healthy nodes, and the fault lasted about 80 s.
The slow network delayed the node's packets by 300 ms and lost 5%. The slow disk did 20 operations a second. The starved process was stopped for 400 ms of every 500.
Times are from sending to a fresh answer, in milliseconds. A median is that of the medians of each second. The machines' speeds vary, so compare within a row.

| Slow node | Fault | Median before | Longest in the first 30 s | Median from 30 s on | Longest from 30 s on |
|---|---|--:|--:|--:|--:|
| Controller's leader, version 0.1 | Network | 80 | 5,015 | **2,534** | **4,770** |
| Controller's leader | Network | 99 | 4,545 | 111 | 432 |
| Controller's leader | Disk | 92 | 6,325 | 106 | 435 |
| Controller's leader | CPU | 103 | 1,420 | 104 | 311 |
| Head | Network | 105 | 5,118 | 107 | 316 |
| Head | Disk | 112 | 4,765 | 115 | 321 |
| Head | CPU | 154 | 1,030 | 121 | 504 |
| One that led only a shard | Network | 94 | 5,367 | 100 | 328 |

The right node was marked, for the right resource, after 9 to 11 s, and the median was back within 15 s. Every node led its shard again 32 to 40 s
after its fault ended. The handover back delayed a few batches by up to 1.8 s. About 50,000 answers were checked in each run, during the fault and after it, and none was wrong.

## What failed

- **Comparing with the median.** When every disk was limited to 100 operations a second, a healthy node was marked in five clusters of seven. The four or five nodes with the most
  writes waited 100 to 200 ms for a sync and the others 2 ms, so the median was often that of an idle node. We had guessed that an equal fault gives equal delays, and the simulation shared that guess.
  A node is now compared with the slowest peer outside the slowest quarter. We recorded the delays of seven more such runs and replayed them: a node lagged for 7 to 25 samples
  in a row under the old rule, and for at most one under the new. The new rule has not itself been run on separate machines.
- **A false alarm after a handover.** One late report from the deposed leader of a shard made the status say that the shard had lost links. The warning now needs such reports over four seconds.

## Limits

- The probes do not notice a core that is merely slower than the others, or a network with little bandwidth but quick round trips.
- A delay under 100 ms is never acted on, although it can double the median.
- With fewer than eight nodes only one can be marked, and a second slow node hides the first.
- While a slow follower falls behind and catches up again, the status's `whole` changes back and forth.
