# Leaving a lost node everywhere at once

- **Decision:** a follower asks a leader that is late, and stands at once if it is lost. A new controller takes over what it knew as a follower. When the controller cannot hear a node, every other node tries it too, and then fails all calls to it. A planned stop ends the era first.
- **Stands:** yes. A frozen machine still costs over 2 s under the burst, and the rest is [the replay](replay-length.md).
- **Evidence:** before and after on a quiet machine, but with only one complete run before and two after. The changes were timed together, with a breaker that opened 0.4 s sooner than it does now. The rivals were reasoned about.
- **Repeat it:** `bin/bench --nodes 16 --pin 0 --workload scan --rate 900k --warm-up 20 --duration 75 --ask connected,group,summary --outages freeze:home,freeze:head,freeze:control-leader,stop:home,kill:control-leader`

## The problem

A frozen node cost up to 5 s, of which the replay was under 2. Each part of the system found the silence by itself, and some only began to count when another had finished.

| Who waited | For how long | Now |
|---|---|---|
| The controller, for a home | 1.2 s | The same |
| A shard or the controller, for its leader, even a dead one | 0.9 to 1.6 s | 0.8 s, and for a dead one a round trip |
| A new controller, for its predecessor | 1.2 s more | What is left of 1.2 s |
| Batches, reports, questions and lookups, for their connection | 2.5 s | 1.6 s |
| The head, for a window at a node without homes | 3.5 s | 1.6 s |
| A shard's new leader, for the old one as its third replica | Until it was down, at 2 s | 1.2 s |
| A stopping home, for an era to end | 8 s, and then it left as in a crash | One era's retiring |

## Calls to a silent node

| Option | Verdict |
|---|---|
| A shorter patience for a list of requests, and a timer for windows in the head | Tried as patches: batches waited 1.4 to 3.2 s instead of 4.3. A retry opens a new connection, whose silence counts from nothing, and every kind of caller needs its own rule. |
| A shorter patience for all connections | Not built. Among 4,000 pairs of nodes, any two lost packets in a row would cost a ring epoch. |
| Ask a second member who leads, when a batch is late | Not built. Under load most batches are late, so that is 128 requests a second for each of 64 nodes, or a tenth of its core. |
| A new leader tells all nodes | Not built. It helps batches and reports, but not windows, lookups or questions. |
| **A circuit breaker with two witnesses** (`node.health.SilentPeers`) | Chosen. Every caller already leaves a process that has ended, so a silent machine is made to look like one. |

After 1.2 s of silence the controller sends one message to each node. Each asks the silent one's network thread, and opens its breaker 0.4 s later. So nothing is given up sooner than the homes already were,
and a healthy cluster sends nothing. The breaker wraps the `Rpc` interface, so the simulation runs it. In a log of five nodes, all four breakers opened within 110 ms of each other.

## Elections

Ratis sleeps for a random 0.6 to 1.2 s, and stands only if the leader was silent for all of that sleep. Shorter timers would depose leaders whose threads are merely starved.
`LeaderWatch` asks the leader's network thread instead, after 0.4 s without a call or when a connection to it breaks.

Ratis has no public way to stand, except the order with which a leader hands over. `EarlyElection` gives its own server that order, in the lost leader's name. It needs no reflection and no new message, so it also works during an upgrade.
The order skips the pre-vote, and a member with one broken line would then depose a sound leader again and again. So it holds the pre-vote itself. Ratis refuses a pre-vote for 0.6 s after the leader's last call, so a voter that has itself lost the leader decides that vote without Ratis.
The followers take turns of 30 ms, or they would split the vote. After a split vote Ratis refuses the order, and its timers take over.

## Results

Sixteen pinned nodes took a scan of 900,000 links a second. No answer was wrong. Three of the six runs lost their figures to a mistake in the benchmark, by all signs because their last outage began after the load had ended.
The node that was chosen as a home was nearly always the active controller too. The later version also has the other changes of the same hour, among them metadata as changes.

| Outage, ms | No fresh answer, before | After | Longest wait of a batch, before | After |
|---|--:|--:|--:|--:|
| Frozen: a home and the controller | 5,000 | 3,140; 2,887 | 4,703 | 3,354; 3,037 |
| Frozen: the head | 2,135 | 2,326; 2,274 | 4,459 | 2,368; 2,689 |
| Frozen: the controller | 4,161 | 2,655; 2,637 | 4,455 | 2,755; 2,922 |
| Killed: the controller | 2,795 | 2,801; 2,166 | 3,162 | 2,095; 3,278 |
| Stopped: a home and the controller | 1,445 | 850 | 1,352 | 975 |
| Stopped: a home | | 233 | | 479 |

The time from the freeze to the new ring epoch is now the 1.2 s of silence, whatever the node's roles. The frozen head gained nothing, since it had never waited for more than that.
A batch still waits until about the end of the replay. It may lack credit, since the replay counts as lag, or CPU, since the replay's threads go first. That was not told apart.

Five nodes on a busy machine showed the single faults, one run each. Six freezes of a shard's leader without homes cost at most 1.4 s of fresh answers, against 3.7 to 4.5 s before. A home with a long open era stopped in 2.0 s, against 8.

## What went wrong

- **The breaker first declined the controller's own probes.** A declined probe means a process that has ended, so a node counted as down after 1.3 s instead of 2. `ThirdReplicaTest` caught it. Probes now pass the breaker.
- **The notice first went out after 0.8 s,** so that the breakers would open just as the homes moved. On 64 machines that took three running nodes for lost in eight minutes, and each cost a replay of 3 to 4.8 s.
  Their hosts took 13 to 66% of the core, and their network threads ran for 50 to 130 ms a second and were queued for most of the rest. They still carried over 800 packets a second. No epoch was begun for a silent home, so the controller had probably heard them again, but nothing took its doubt back.
  And 63 tries at once are about 30 ms of work, which is 0.4 s for such a thread. The two witnesses were thus not independent: the first caused what the second saw. The notice now waits for the full 1.2 s. That has not yet run on those machines.
  A better witness would count any byte from the node, and not only the reply to one try.
- **A shorter silence** than 1.2 s would be the simplest gain. But processes that have just started stand still for up to a second, and each false alarm costs a replay.
