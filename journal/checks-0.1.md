# How the promises of version 0.1 were checked

- **Decision:** people who did not write the system check its promises with clients of their own, while nodes fail under load.
- **Stands:** the method does, and its checker is now kept in [checker/](../checker/README.md). The results below are history.
- **Evidence:** records of fault runs, on one machine and on separate ones, and planted bugs.
- **Repeat it:** the checkers of 0.1 were not kept. Run `python3 checker local --dir /tmp/check` and `bin/soak 3600 905`.

## The checks can fail

These bugs were planted, one at a time, in a copy of the code. The product has no switch for them.

| Planted bug | Caught by | How |
|---|---|---|
| Logs acknowledge without syncing | `KillIT` | After power failed everywhere, the cluster never answered again. |
| No probation, so an older disk votes | `ForgetfulVoterIT` | The member that lacked entries was elected, in a shard and in the controller. |
| The same, with Ratis's own distrust of empty logs taken out too, so an empty disk votes | `ForgetfulVoterIT` | Likewise. |
| The switch to a new generation does not wait for it to catch up | `PartitionIT`, `CutStepsIT` | A cut claimed to have dropped nothing; no cut was ever half built. In `bin/bench --orders`, the oracle found `dropped` wrong. |
| A head that cannot read the controller answers by what it last heard | `PartitionIT` | A cut-off node answered from before a completed cut. |

## An independent check

Reviewers who wrote none of the system listed its promises from the documents, and checked them with
throw-away clients and checkers that share nothing with the harness.

### For the release

At `e6bec74`, the code of the release, on eight nodes with TLS. The checker listed 71
promises. Some 2,100 producers sent racing retries, sequences reused with other bodies, invalid batches, and batches of up to 400,000 links.
Every kind of question was asked of every node, while jobs followed each other, tokens were made and revoked, and backups taken and restored.

| Where | Batches a second | Faults | Links | Jobs | Answers checked | Lost, doubled or wrong | Over 5 s, node older than 30 s | Younger |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| One machine: processes and disks | 800 | 17 | 17,040,130 | 138 | 54,184 | 0 | 0 | 0 |
| Again, with nodes and clients sharing eight cores | 800 | 17 | 17,246,259 | 133 | 56,125 | 0 | 0 | **68** |
| One machine: partitions, clocks, full disks | 800 | 17 | 15,912,818 | 183 | 51,079 | 0 | 0 | 0 |
| Again, sharing eight cores | 800 | 17 | 15,909,428 | 166 | 47,231 | 0 | **92** | **652** |
| One machine: single links | 800 | 14 | 15,511,806 | 203 | 57,647 | 0 | 0 | 0 |
| Eight one-core machines: the network | 300 | 14 | 7,262,755 | 93 | 37,003 | 0 | **1** | 0 |
| The same: power, and lost machines | 300 | 12 | 8,554,410 | 50 | 39,261 | 0 | **4** | 0 |
| The same: mixed faults. **Failed:** five jobs did | 1,000 | 12 | 19,409,338 | 25 | 18,006 | 0 | **4** | 0 |

**Nothing was lost or answered wrongly, but two promises were not kept in full.** Neither is repaired.

1. **Faults made a mute fail.** It would have left 414,191 entities in a ring for 947,100, but was set back, and what arrived meanwhile did not fit. docs/promises.md used to say that a failure fails
   no order; it now says so only of cuts, as the contract does. Of the four cuts that failed in that run, three did not fit at their scope. The fourth would have left 99.4% of the stated room, which is too close to call.
   The ring was full, and gave no fresh answer, for up to 195 s. It recovered by itself. That run also failed five jobs at `8fb77d5` and at `0e43fc3`.
2. **Some replies took over five seconds,** counting the time to connect. On separate machines there were nine, of at most 8.3 s, and six of them were to batches of 400,000 links. Where the clients
   shared the nodes' cores there were 812, of at most 13 s. Left out are up to 2,393 requests a run whose first five seconds overlapped their node's absence.

**Recovery is slow on such machines.** After power failed on all eight, there was no acknowledgement for 42 s and no fresh answer for 60. Losing the head's machine cost 4.4 s. [Later runs](failure-detection.md#after-a-power-cut) were faster, and still missed their target.
On one machine the longest wait for a fresh answer was 27 s.

What weakens these runs:

- In the first and third, the clock that timed the faults lagged by 98 s. Two and three faults came after the load, and the late replies were counted with that shift taken out. The first one's searches of disks failed. That is why both were repeated.
- A first try on separate machines is void, since five machines were lost by accident. Its heavy run missed some faults, and failed five jobs too. In another, a lost machine and then power failing on all left
  shards refusing, as [the limits](../docs/promises.md#limits) say. Neither gave a wrong answer. The third's record was lost.
- The faults on separate machines were rebuilt from the last check's records, and some of the network's are estimates.
- A refusal always passes, so outages are measured and not judged. So does an incomplete list of hubs. The checker had objected to each of 30 doctored records at `841e74b`, and that was not repeated.

**Not covered:** policies, changes of members by command, `trust-disk`, a failing sync, the log formats, the bound on memory, stages of full size, and
a run of more than 14 minutes.

### Before refusals were held back

At `841e74b` the same checker made three runs on one machine and five on eight, with 110 faults and 320,341 answers. Nothing was lost, doubled or wrong. It found three things:

- On separate machines, 458 to 5,718 replies a run were late, mostly for their handshakes. [Holding refusals back](refusals.md) ended nearly all of that.
- In the heavy run eleven jobs failed, six of which had fitted when they were given, and the ring stayed full. [Such cuts now take effect](outrun-cut.md).
- A node that was given its older disk held purged links for three seconds after every node had said `whole`. Now `whole` waits for that purge.

### Before cheaper handshakes

At `ce3f8a9`, another checker made three runs on one machine and two on eight, with 68 faults and 169,650 answers. Nothing was lost, doubled or wrong.
It counted 13,506 late replies, nearly all for [their handshakes](tls.md#cheaper-handshakes), and 5,334 of those on one machine. It had eased its load
on separate machines after a first miss; a second checker repeated the heavier run, and found nothing wrong but the five seconds.

Those checks found three bugs that are repaired: a dry run that gave wrong counts as exact, [a revoked token that came back](detours.md#what-failed),
and [sound logs reported as damaged](scrub.md). [Reading](reading.md) found some thirty more. At `80f1f53`, a search once read 41 dropped names
from a disk, just after a bit had been flipped there. That was never explained, and three tries aimed at it found none.

### Before that

At `f418c88`, with TLS and 3,000 batches a second. Its client gave a handshake 2 s and did not count that time, so its
late replies cannot be compared with those above.

| Where | Faults | Batches | Links | Jobs | Answers checked | Lost, doubled or wrong | Over 5 s |
|---|---:|---:|---:|---:|---:|---:|---:|
| Eight one-core machines, three runs | 14 | 3,053,436 | 89,877,044 | 173 | 115,823 | 0 | 44 |
| Six nodes on one overloaded machine, two runs | 26 | 1,549,007 | 64,522,563 | 89 | 68,387 | 0 | 486 |
| Four nodes, an aging policy, fewer batches | 29 | 380,421 | 13,716,769 | 16 | 20,236 | 0 | 0 |

Aging kept the shares that it should through nine failed cuts and 29 changes of the active controller. That check found
[a storm of handshakes](tls.md#a-storm-of-handshakes) that did not end by itself, and that
[one broken link](detours.md) could nearly stop ingest. Both are repaired. It also found that a cut's `kept` was up to
414,293 links short, since it is counted before the cut takes effect. The interface now says so; `dropped` was always exact.

### Earlier

Eight one-core nodes, with 16 MB of forest each, held up to seven stages. Sixteen producers offered
120,000 links a second, and at times 44 more flooded. Twelve analysts asked nine kinds of question, fresh
and stale, and cuts, taggings and mutes followed each other five seconds apart. Entities recurred, so the
atlas was at work in cuts and between them, as the metrics showed.

| Where | Commit | Faults | Links | Jobs | Answers checked | Violations |
|---|---|---:|---:|---:|---:|---:|
| One machine, two runs | 2ce2eaf | 32 | 89,260,000 | 62 | 39,974 | 0 |
| One machine, two runs | 4f77eb8 | 35 | 112,748,000 | 64 | 38,609 | 0 |
| Eight machines | 4f77eb8 | 16 | 159,608,000 | 91 | 58,303 | 0 |
| One machine | 4c12334 | 13 | 16,340,000 | 12 | 4,066 | 0 |
| Eight machines | 4c12334 | 8 | 29,376,000 | 21 | 12,503 | 0 |

Each record was held to every row of the table of promises, and to the tags in paths and trees. The checker
objected to each of five doctored records: one link changed, one batch hidden, the mutes hidden, one
answer flipped, and one answer made late.

**It found one bug, which deleted links.** Until its first heartbeat, a new leader of the controller reported the
ring as full. None of the runs before 4c12334 had a policy, but their statuses showed it. With an aging
policy set, two nearly empty clusters of two lost half their links, within five changes of leader. Since
4c12334, 36 changes cut nothing. The last two runs had such a policy, and aimed mostly at the active controller.

**On one machine,** heads, builders, sealed stages, followers, likely hosts of sheets and the active controller
were killed or paused, once for 62 s: in cuts, as a stage sealed, in a flood and as the ring filled. So
were a host and then its successor, and all nodes at once. Disks were wiped and rolled back, segments,
journals and logs damaged, and the network split: one node, halves, one way, and one link of the ring.
Exits, statuses, logs and counts of dropped packets showed the faults striking. Four missed the moment
that they were aimed at.

**On separate machines,** with the client on a ninth, power failed on one node, on two within two seconds,
and on all eight, and unsynced writes were gone. There were partitions (a minority, halves and one way),
delay and loss, kills and pauses in cuts, and a wiped disk. The machine of the active controller was destroyed;
everything had three copies again 49 s later, and the cluster then outlived the next loss.

The longest wait for a fresh answer was 16 s on separate machines, after power failed on all. On one
machine, which other work overloaded, it was 24 s after two losses at once, and 26 s with a full ring. Only
nodes that were paused, without power or just started took over five seconds to reply.

**Not covered then:** TLS, wrong clocks, full disks, what disks hold after a purge, stages of full size, and
a run of more than 16 minutes. A group may keep its id while it grows or shrinks, so the checker demanded
only that the same members have the same id, and that no two groups share one at a watermark.

## A failure of the Kafka test

At `f23b97e`, `KafkaIT` failed in CI, and in one of forty further runs of that case: the group's offsets were still short after two minutes.
For the second failure [the cause is proven](shippers.md#offsets-that-stayed-short), and lay in the test. It wrote to a topic that the
broker had not yet opened, lost 366 messages to a known bug of Kafka's, and did not notice. The members had committed all that Kafka held.
The first left no logs, so there the cause is inferred, from the same duration and a sum that fits the same loss. Neither run came to counting links.
The test now waits for the topic and checks each write. Its limits, faults and messages are as they were.

## An hour of faults

`bin/soak 3600 905` runs five nodes at 15,000 links/s.

| Commit | Seconds | Faults | Cuts | Outcome |
|---|--:|--:|--:|---|
| `841e74b` | 3,600 | 456 | 57 | **Failed** at its last fault, before the oracle's verdict: [a copy never caught up](overtaken-log.md). |
| `8fb77d5` | 1,833 | | 28 | **Failed:** [a node halted](overtaken-log.md#two-writers-one-draft) as it took in a snapshot. |
| `0e43fc3` | 340 | | | Stopped, since the code changed again. |
| **`e6bec74`** | 3,600 | 379 | 56 | **Every promise was kept** in 270,225 exchanges, and nothing crept. |

The last run shared its cores with tests and with a benchmark's clients. Its medians, of the second and last quarters, on the two nodes that never restarted:

| | Node 0 | Node 1 |
|---|--:|--:|
| Resident memory, KiB | 608,576 → 610,296 | 604,410 → 606,368 |
| Live heap, KiB | 35,410 → 37,358 | 34,327 → 37,766 |
| Threads | 72 → 71 | 67 → 68 |
| Open files | 114 → 114 | 113 → 114 |

All disks together went from 110,516 KiB to 114,975. **The live heap rose by 6 and 10%,** which is within the run's tolerance and like five earlier hours. In histograms taken 41 minutes apart
at `841e74b`, what grew most was the table of producers, from 6,800 entries to 23,000. It is bounded and was still filling. No run has been long enough to see it level off.
