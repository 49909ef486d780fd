# The slowest batch after a machine's loss

- **Decision:** a leader hands over only to a member that has answered it, and does so if its own log stalls. The controller acts on a broken connection, and tells all nodes of a loss at once. A large cluster replays nothing for a node that is only slow, and its gateways hold fresh questions while the ring is behind.
- **Stands:** yes. A silent machine still costs some links about two seconds, and a node's return costs more than its loss.
- **Evidence:** traces before and after on a quiet machine, in single runs. The two rules for large clusters were not timed.
- **Repeat it:** the commands under [Results](#results), `HandOverTest` and `StalledLogTest`. [Windows](question-windows.md) have replaced the held questions.

## The problem

After [takeovers](taking-over-the-ring.md), fresh answers paused for about a second, yet single batches waited 2.4 to 3.7 s. We had blamed the clients and their backlog, without measuring.

So we kept every batch's tries and its `Server-Timing`, on 16 pinned nodes under a scan of 900,000 links a second. Batches that never touched the lost node showed this:

| Loss | The slowest batch, s | Of that, before it reached a leader that kept it |
|---|--:|--:|
| Five freezes, in all roles | 2.4 to 2.8 | 2.0 to 2.2 |
| Three kills of a shard's leader | 1.3 to 2.05 | 1.3 to 1.7 |

None of them was tried twice, refused, or short of credit. The election takes 0.9 s after a freeze, and 0.12 to 0.35 s after a kill. So a second was missing in both cases.

## The missing second

Every shard has a preferred leader, and any other leader hands over to it once the controller calls it ready. A new leader is elected *before* the controller has missed the old one. So its first act was to hand the lead back to the lost machine.
Ratis takes no entry during a transfer, which gave up after one second. The simulation has a Raft of its own, and could not show that.

| Option | Verdict |
|---|---|
| A new leader waits some seconds before it hands back | Not built. It also delays the balancing after a start, and guesses how late the controller is. |
| A shorter limit for a transfer | Not built. A busy successor needs that time. |
| **The successor must have answered this leader** | Chosen. It needs no clock, and covers every hand-over. |

## A log that hangs

Ratis commits nothing that its leader has not synced. One hanging file was left to [the watchdog](sick-nodes.md), which waits 8 s, because withdrawing by mistake is dear.
A leader now compares its log with those of its followers. If most members are ahead of it for 2.5 s, it hands over. A stall that all share shows nothing, and a mistake costs one election. The node still withdraws after 8 s.

## The news of a loss

A shard acknowledges only when its [third replica](third-replica.md) has synced, or is known to be away. The controller asked a dead process after 0.4 s, and then held its replies to heartbeats for up to 250 ms.
It now asks when a connection breaks, and takes three refusals in a row for the end. It does that once for each process, so a node that can call but not be called does not come and go. A loss ends all held heartbeats.

## What each change gained

These are single runs, with several faults each. The wait is that of the slowest batch that was never sent to the lost node, in seconds.

| | Before | With the two rules for hand-overs | And the quicker news |
|---|--:|--:|--:|
| A freeze | 2.4 to 2.8 | 1.5; 1.6; 2.2 | 1.6; 1.7; 1.8 |
| A kill | 0.7; 1.3; 1.7; 2.05 | 0.9; 1.1; 1.2 | 0.8; **2.0** |
| No acknowledgement, when the controller's log hangs | 9.4 | 2.9 | |

**The quicker news showed no gain in so few runs.** It saves at most half a second of a wait that is seldom the longest. In the kill that took 2.0 s, the shard had no leader for 1.45 s. A split vote, after which Ratis's timers decide, would explain that. It was not traced.

After the first column, the benchmark's clients also began to leave a node that asks for that, as the product's do. That changes nothing for a kill or a freeze, but it does for a sick or stopping node.

## The floor

| A silent machine | s |
|---|--:|
| The third replica's patience | 1.2 |
| A report and the controller's round, on full cores | 0.15 to 0.3 |
| The question that follows | 0.2 to 0.4 |

So **no link of those shards can be answered within a second,** while an acknowledgement means three disks through a stall of 0.8 s. We kept that promise.
A batch that was sent to the silent machine also waits for its client. The benchmark's give up after 1.5 to 1.75 s, and the product's only at their timeout.

## A stop on 64 machines

During a scrub, one machine after another was marked slow. Each mark cost the views a ring epoch. One that lasted 30 s cost the main forest a replay of 39 million links, which took 30 s.
Four more epochs followed: two for a silent home, one for a lost node, and one for a slow node in the ring. Meanwhile 25,000 questions had piled up, and the ring caught up only when their clients were paused.

- **A slow home that works** now gets two minutes in a large cluster, also in a view. Most marks there lapsed after 30 to 65 s. A slow head or stage waits for a takeover, unless its line is choked.
- **A gateway holds fresh questions** once one has failed after two seconds or more (`HeldQuestions`). Four go on, and the first answer releases the rest. The head then has at most 256 of them, however many wait.

Refusing at the head was the first idea. But a quick refusal brings the client back within 0.4 s instead of 4, and even a held question costs the head a request. Epochs for a *silent* home are unchanged.

## Results

    bin/bench --nodes 16 --pin 0 --workload scan --rate 900k --warm-up 20 --duration 98 --ask connected,group,summary \
      --outages freeze:home,freeze:head,freeze:control,kill:head,stop:home,add,crawl:head

[The table](../docs/performance.md#losing-a-machine) joins six runs with the rules for hand-overs, three of them with the quicker news too, and one of `994855bf`. Version 0.3.1 had three runs with two freezes each.

**Three runs of `994855bf` were planned, and two were lost.** We allowed each 165 s, and they had printed nothing by then. So were all three runs of the outside generator's `Burst`, which had 152 s. We think that the limits were too tight, but kept no logs, so a stall is not ruled out.
In the run that ended, the new node and the crawling disk came after the load, and the cores waited 66 s for their host, that `Burst` included. Its two freezes of the controller held single batches for **2.6 and 2.4 s,** which is no better than before. Its frozen head held them for 1.7 s, against 4.3 to 4.6 in 0.3.1.

A crawling disk was timed once, before the changes. Fresh answers paused for 0.9 s, batches waited up to 5.8 s, and a link whose client kept using that node waited 14.7 s. Two planned stops on a disturbed host then left gaps of 0.50 and 0.53 s.

## What stands in the way

- **A node's return.** It gets its shard, its homes and its clients back while it still compiles, and its parser has a lower priority than the compilers. In one trace a batch waited 1.0 s for that parser, and another got 429. We would try a lower priority for the optimising compiler, and giving the work back by degrees.
- **A silent relay.** From 25 nodes on, a small batch's first try may pass through another node, and waits 1.7 s if that has frozen. `NewLeader` could name the silent node at 0.9 s.
- **A withdrawn node** lets a client wait 4 s for its 503.

## Wrong guesses

- That the clients' retries, or the credit after a stall, made the long waits. Neither appeared in the slowest batches.
- That a takeover of the ring was the slow part of a loss. The shards' leaders were.
