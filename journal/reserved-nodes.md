# A large cluster reserves the controller's five members

- **Decision:** from 32 workers on, the controller's members lead no shard, and have no homes, windows or steerable clients. The main forest's heads and stages run on the four that follow.
- **Stands:** yes.
- **Evidence:** reasoned, and counted in the simulation before and after.
- **Repeat it:** `LargeClusterTest`, `bin/simulate 32000001 32000012`, and [`ManyNodes`](many-nodes.md) with `-Dmessage.micros=225` and the arguments `64 8`.

## The problem

[On 64 machines](sixty-four-machines.md) the active controller and the head were the slowest nodes, because their cores were full of messages. Every acknowledgement waits for the one, and every answer for both.
They had no homes, but each still led a shard, fed its windows and served clients. The builder and the controller's followers were ordinary nodes. The controller's members were nodes 0 to 4, so three shards had no replica anywhere else.

## The options

| Option | Verdict |
|---|---|
| Spare whichever nodes are the controller, the head and the builder just now | Three nodes instead of five. But the builder changes with each era, and the controller with each election. Each change would move homes, which costs a replay of seconds at this size. A commit would wait for two ordinary nodes. |
| Reserve five members, and three more nodes for the ring | An eighth of 64 nodes, and a quarter of 32, while four followers stand nearly idle. |
| **Reserve the five members, and put the ring on the followers** | Chosen. A commit needs two of four followers, so it need not wait for the head or the builder. The set follows from the metadata, and needs no field. |
| Move the replicas off the reserved nodes too | It would copy up to 250 GB for each, and again after each loss of one. A follower of a shard costs far less than its leader. |

The price is that 59 nodes do the work of 64. A reserved node's shard goes to its last replica, and its two homes to two other neighbours, so no node gets two of those.
For that the members must lie apart. The controller moves one member at a time while two share a shard, which copies only its own small log.

After an election the new leader may be the head or the builder. It shares its core for ten seconds, and then hands the lead to a member with less to do.
At first only a head did so, since stages leave as their eras retire. The test showed that an idle cluster ends no era, and would begin its next burst with the builder on the controller.

`/readyz` stays 200 on a reserved node. A 503 would steer load balancers too, but a rolling update that waits for readiness would never end.

## What it gains by itself

A simulated scan of 900,000 links a second on 64 nodes, in which each end of a request pays 0.45 ms. The simulation charges nothing for Raft's messages or for the links, and its clients are not steered.

| | Before | After |
|---|--:|--:|
| Requests a second at the active controller | 882 | 780 |
| The share of its core that they take | 0.41 | 0.36 |
| The same at the busiest other node | 0.23 | 0.23 |
| Acknowledgement, median and p99, ms | 261, 487 | 259, 471 |

So by itself it hardly shortened the wait, because the controller spaced its rounds by 2.5 ms for each report. [Gatherers](gatherers.md) end that.

With 32 real processes on four cores, the members moved apart in four steps, and no answer was wrong. The steps were so slow there that the homes followed three of them, each with a replay. They now wait until no member is moving.

## One seed runs out of time

Of about ninety large seeds on four versions, one failed: 32000023, at `51817bf5`. Its jobs had not all ended 90 s after the storm. We replayed its first 106 of 142 s, and nothing hung there: several jobs were queued, and each build took 15 to 18 s for about 30 steps.
[A second replay](bugs/small-build-on-a-large-cluster-waits-for-round-trips.md) shows where that time goes. The limit is unchanged, and the failure stays open.
