# Another node takes over a stage or the head

- **Decision:** the head keeps a log of what each stage was built from, and the builder keeps the point from which a head can go on. The controller replaces either by beginning a *term* within the ring epoch. A new leader tells all nodes that it leads.
- **Stands:** yes. A new ring epoch remains for a head that is lost together with a stage.
- **Evidence:** before and after on a quiet machine, and the simulation. Most of the rules below, and the second ring, were only reasoned about.
- **Repeat it:** `bin/simulate 12000001 12000200`, and the benchmark under [Results](#results).

## The problem

The head and the stages had no copy. The loss of one began a ring epoch, in which *all* homes forgot the unretired eras, and all shards fed them again.
That [replay](replay-length.md) took 0.35 s and 0.3 s for each million links on 16 nodes, and up to 7 s on 64 machines. Yet nearly all of its work was that of the homes, which had lost nothing.

## The options

A stage's blocks, journal and snapshot points follow from the sequence of its bundles alone. A scan has about 2 bytes of bundle a link, and mixed traffic up to 25.

| Option | Cost all the time | After a loss | Verdict |
|---|---|---|---|
| Shorter eras | More ends of eras, which raised p99 from 0.9 to 1.4 s on 64 machines | Still 2 million links, or about 1 s | [It cannot reach 2 s](replay-length.md) after a freeze. |
| A second ring, with the first answer taken | Twice the stages' CPU, memory and messages, on four reserved nodes that also hold a cut's ring | Nothing for a stage, not even the wait for silence | Not built. It does nothing for the head, whose loss needs the same fencing and undoing as below, and then from two builders that stand at different points. |
| The head and a deputy both log every message | One more request for each message, which the next round would have to wait for | A stage is fed again | Not built. The head's messages are not enough: a sealed stage relabels them, and is freed before the next one retires. |
| **The head logs what the builder applied, and the builder keeps the head's point** | No request. Some hundred bytes in each message, and relabelled bundles travel back. | A stage is fed again in 32 to 248 ms | Chosen. The two already talk to each other in every message, so each is the other's second copy. |

The second ring would still be 0.8 s faster after a builder's freeze. That is not the longest wait of a lost machine, so it would not lower the worst case.

## A term

The ring's term is in the metadata. A stage takes only requests of the term that its node knows, and drops its queues when that changes. A new head numbers its messages and attempts from its term times 2^32, so every comparison that existed also fences the old head.

**A lost stage.** The head takes results in the order of their messages. So every message is either in the log, or still under way, and no answer has seen more than the log. The new host gets the log, and refuses reads until it has all.
The head then sends the messages under way again, with their numbers and without their questions. A surviving stage skips what it has applied. Rounds go on meanwhile, and the homes notice nothing. A lost message is the same case with no new host.

**A lost head.** The new one asks every stage, and each replies only once it refuses the old head. The last message that the builder applied has the positions, the last attempt, the era's fill and the homes' lineup.
A first round without windows makes every home undo all later attempts. Those may be several that had ended, and may have begun an era.

| Rule | Without it |
|---|---|
| A stage skips a message that it has applied. | A growth counts twice. |
| The log has the bundles as the sealed stages relabelled them. | The new stage joins labels that are no roots. |
| The builder applies a round whole, and drops its parts under a new head. | The homes undo a round of which the builder has half. |
| The homes undo what the builder lacks. | Names are known and never counted. |
| They can undo several attempts. | The same, if the old head ran on. |
| They also undo the start of an era. | The new head's claims are of an era that has ended. |
| A feeder's cached names lapse under a new head. | An undone name is not claimed again. |
| A new head takes the builder's lineup, and not the metadata's. | A copy that was left out serves again. |
| A host is emptied only once the builder has a lineup without it. | The new head counts on an empty copy. |

A host serves a stage's files only while its own metadata has the stage as sealed and in its hands. A host that was replaced may have sealed a stage which a later head went on building.

Four of the rules were left out in turn, for the seeds 12000001 to 12000016. Without the homes' undoing one seed failed, and without the relabelled bundles two.
**None failed** when a stage applied a message twice, or when a new head took the metadata's lineup. `StageBuilderTest` checks the first of those. For the second, and for the rules not tried, nothing shows yet that a test would notice.
[Later seeds](aiming-at-undone-rounds.md) catch both.

## What still costs a ring epoch

- The head and a stage are lost together. The placement keeps them apart wherever there are enough nodes.
- A stage is lost soon after the head. A new head has no logs, and so ends the era once it has caught up. Copying them would need a second log at every host, to save a replay after a second failure before that era has retired.
- The logs have outgrown their room, which is that of the stages that the head's node could host and does not: up to 248 MB. Views keep no logs, but their heads are taken over.
- Six terms within ten seconds have not cured the ring, or a message took too long on a narrow line.

## The rest of the gap

With no replay left, a freeze costs the time to notice it, and then the backlog of that time.

| Who waited | For how long | Now |
|---|---|---|
| The controller, for a silent head or stage | 1.2 s if the node was a home, and else 2 s | 0.8 s. A false alarm now costs about a round. |
| Questions, for a frozen head | Until the breaker opened, at 1.6 s | Until the metadata names another head (`HeadCalls`) |
| Batches, reports and polls, for a frozen leader | The same | Until its successor says that it leads (`NewLeader`), at about 0.9 s |

That notice was [turned down before](leaving-a-silent-node.md), because it helped neither windows nor questions. Those now have remedies of their own. It costs one message a node, and only after a leader was lost.
A new head also takes over the last one's measure of bytes a link, so that its backlog needs no small first round.

Each of these was reasoned about, and none was timed by itself. One early run on five busy nodes, before the three changes, had a gap of 1,604 ms after the head's freeze. That is the breaker's time, and it showed that the questions were waiting.

## Results

    bin/bench --nodes 16 --pin 0 --workload scan --rate 900k --warm-up 12 --duration 84 --ask connected,group,summary \
      --outages freeze:builder,freeze:head,freeze:control-leader,kill:builder,kill:head,stop:builder,stop:head

Three runs of each version alternated. No answer was wrong. The later version also has standby homes and repeated rounds, which these nodes needed, since all are homes too.
The host held up the earlier version's runs more: its cores waited for 131, 69 and 37 s in all, against 49, 22 and 0.

| Outage, ms | No fresh answer, before | After | Longest wait of a batch, before | After |
|---|--:|--:|--:|--:|
| Frozen: the builder | 3,410; 2,703; 2,591 | 1,268; 1,142; 829 | 3,685; 3,071; 3,451 | 2,717; 2,650; 2,895 |
| Frozen: the head | 3,623; 2,979; 2,461 | 1,388; 1,362; 1,616 | 3,659; 3,303; 3,039 | 2,580; 2,379; 2,568 |
| Frozen: the controller | 4,333; 4,186; 2,870 | 1,010; 911; 676 | 4,346; 4,274; 3,311 | 2,638; 2,547; 2,539 |
| Killed: the builder | 753; 1,200; 1,856 | 766; 300; 184 | 1,866; 1,107; 1,535 | 805; 2,029; 1,538 |
| Killed: the head, just after the builder's restart | Over 5,000 in each | 1,925; **2,449**; 1,124 | 6,594; 5,142; 5,239 | 3,681; 3,390; 2,926 |
| Stopped: the builder | | 442, in one run | | 637 |

The earlier version began 9, 11 and 8 ring epochs, and the later none. Nine stages were fed again, from logs of 0.4 to 3.8 MB. After a loss, the cluster was never without an acknowledgement for more than 1.3 s.
The other planned stops came after the load had ended, because the cluster took longer to become healthy than planned. On five busy nodes under 200,000 links a second, a stop cost 135 ms for the builder and 222 ms for the head, in one run.

## What is still missed

- **A killed head took 2.4 s once,** against a target of 2. The cause was not found. The node that had just restarted was cold in that run, and may have led shards again. About 0.4 s is the wait for a late heartbeat: the controller does not act on a broken connection, as a follower does.
- **Single batches wait 2.4 to 3.7 s** after a freeze or the head's kill. By the code, the benchmark's clients need 1.5 s to leave a frozen gateway, their later batches wait behind those, and that backlog must then be taken in. That was not measured apart.
- **Not run:** 64 machines, mixed traffic, a loss during a cut on real nodes under the burst, and the controller's kill on the quiet machine. The builder now applies a large round only when its last part has come. What that costs mixed traffic was not timed.

## Wrong guesses

- That a few hundred seeds were enough. Seed 712 counted an entity twice after a takeover: the new head opened an empty home on a restarted node, whose old process was still in the lineup. Such a node is no longer opened, and the home itself declines the eras that it lacks.
- That a new head could simply go on where the builder stood, with the homes undoing one attempt as they do for a repeat. A head that is replaced while it still runs, as in every planned stop, may end several more rounds.
- That homes would need to be told what the builder has, so that feeders cache nothing newer. That would have cost every round some hits. Letting the caches lapse once, under the new head, costs nothing until then.
- That the controller could be told of a lineup at once. It is safe only after the builder has it.
- Taking the head to a reserved node by a takeover left a stage behind on an ordinary one, since the new ring epoch had moved both. `LargeClusterTest` caught that.
