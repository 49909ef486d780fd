# A cut beside a scan

- **Decision:** senders are slowed only if a cut's ring is less than one and a half times as fast as they are. Its rounds are kept small, and its purges begin in turn. Its bytes are not paced, because that failed. Instead, its replies are kept short while they queue.
- **Stands:** yes.
- **Evidence:** the diagnosis is from [one run on 64 machines](where-the-time-goes.md), and the pacing failed in a second. **Most changes that stay were reasoned from those figures, and have tests but no timings of their own.** The short replies have [one run before and three after](#short-replies), among other changes.
- **Repeat it:** `bin/bench flood --cut 1` as in that entry, and read the lines of `RoundLog` on both heads. `CatchUpCreditTest` replays the pattern of that run.

## The problem

Beside 900,000 links a second, a weekly cut made senders wait for 20 to 39 s while a third of every core was idle. The serving ring's rounds show where else it hurt.

| The cut's step | A serving round, ms | Sent and received by a node, MB/s | The network's thread waited for the core, ms a second |
|---|--:|--:|--:|
| None | 170 to 340 | 3 | 130 to 160 |
| Reading | 190 to 290 | 3 | 140 to 190 |
| Settling | 550 to 660 | 13 to 19 | 230 to 320 |
| Copying | The feed ran for 9 ms a second instead of 32 | 20 to 38 | 330 to 490 |
| Catching up | 310 to 640 | 5 to 9 | 170 to 320 |

The reading left no idle time at all, and the rounds did not notice, since it has a low priority.
But a megabyte costs the two nodes about 29 ms together, in the network's thread, the kernel and the tunnel, and none of those has a low priority.

## Why senders waited

The new ring took in 2.4 to 3.4 million links a second, in rounds of 3 million. That was fast enough. The rule that slowed the senders had two faults:

1. It compared the lag every ten seconds, and once that had grown it stayed on for good. The first ten seconds had cold code and filters, and the senders' backlog from the copying.
2. It gave senders half of each step of progress, but at most 500,000 links. With a round every 1.3 s, that was 380,000 a second instead of 1.2 million.

It had the opposite fault too. A ring that gained 1% was never helped, and took a hundred times as long as its backlog had taken to arrive.

| Rule | Verdict |
|---|---|
| A deadline, and the lag may only shrink toward it | Not built. A fixed time is wrong for either small or large stores, and a new controller does not know when the build began. |
| Senders get the ring's speed less the lag divided by a minute | Not built. The lag then halves for ever. |
| **Senders get two thirds of the ring's smoothed speed** (`controller.CatchUpCredit`) | Chosen. It is a deadline that scales with the backlog, and needs no memory of the build. The credit flows by the clock, and ten seconds of it can be saved up for a pause. |

In the unit test's model, the pattern of that run refuses no link. A ring that gains 1% on a backlog of 100 s ends within 320 s instead of 10,000.

## Pacing the bytes failed

| Option | Verdict |
|---|---|
| One request in flight for each node | Not built. A sender serves from its build's thread, which may wait 100 ms for the core, so the rate would be 2 to 3 MB/s. |
| A fixed rate | Not built. What suits these machines would make a full-size build on a cheap network take hours. |
| Each receiver paces its requests | Not built. It does not know the size of a reply, and its 32 requests would leave together. |
| Each sender paces its replies by its core's load | Built, and taken out. Five times a second it multiplied its rate by 75% over the busy share of its core, down to 6 MB/s. A reply held 40 ms of that rate. See `experiments/paced-transfers.patch`. |
| Full speed | It stopped fresh answers for up to 32 s while a base was copied. |
| **Short replies, asked for by a thread that gives way** | Stays. See [below](#short-replies). |

| 64 machines, one run each | Unpaced, at `96f4163b` | Paced, at `e6f54565` |
|---|--:|--:|
| Reading, which is never paced, s | 36 | 84 |
| Settling | 25 | **169** |
| Joining | 17 | 34 |
| Writing | 29 | 48 |
| Copying | 12 | **76,** after the scan had ended |
| Send to answer while it settled, p99, s | 4.1 to 7.1 | 2.3 to 3.2, and 10 at a new ring epoch |
| The same in the quiet end of the reading | | 1.3 |

The runs differ in their machines and in much other code, so the lower p99 need not be the pacing's. The cut took 464 s instead of 207, and answers were late for all of that time.

- **The busiest node set every step.** Every task reads from every node. A host stole half of one machine's time, which counted as load, and that node copied at the least rate for a minute while the others were idle.
- **A full node starves its build's thread.** One had no idle time for minutes, and that thread ran for 5 to 10% of it. It was last in reading and in settling, and it serves its blocks from the same thread. Smaller replies needed more turns of it.
- **Rounds stayed slow at a third of the bytes.** With 4 to 6 MB/s on the mean node they took 400 to 900 ms. They wait for the few full nodes, and for those the least rate was still too much.

Three pinned nodes on a crowded machine had warned of it. Beside 60,000 links a second, a cut of 7 million took 9.5 and 20.2 s without this entry's changes, and 25.5 and 30.2 s with them.
p99 was 536 and 813 ms against 680 and 734. No answer was wrong, and the third pair was not run.

## Short replies

[The critical paths of rounds](stops-of-a-letter.md) showed four causes beside a cut. The largest was no byte at all: nearly every node had a full collection within its first 30 s.
Then the copying had the rounds' own priority. A node had up to 8 MB of blocks, or 4.5 MB of pages, in flight ahead of its letters. And a full core is stopped by its host.

A rate was the wrong thing to limit. A letter is delayed by the bytes that are queued, so `platform.rpc.ReplySize` limits those: a reply shrinks to 64 kB while replies come 25 ms later than the quickest did. The next is asked for by a thread that gives way, so the rate is whatever the core has left. A slow node no longer gets a least rate on top of its troubles.

The same 64 machines, one run each. The later runs also have G1, the new priorities, standbys and rounds that can be repeated. The figures are send to answer at p99, in seconds, for periods of 10 or 20 s.

| | Before | After | After, with a weak controller | After, with the main loop raised, and rests half of the time |
|---|--:|--:|--:|--:|
| Entities, millions, about | 320 | 290 | 440 | 680 |
| Reading to writing | 2.2 to 2.7 | 0.9 to 1.5 | 1.5 to 2.6 | 1.1 to 1.7 for the whole cut, which we did not see end |
| Copying | **5.5** | 3.5 | 3.4 | |
| Catching up | 1.2 to 1.7 | 1.2 to 1.6 | 1.3 to 1.6 | |
| The cut took, s | 132 | 186 | 231 | |

The second run also had 4.5 s at one moment, when we compressed its records on every machine. Its build rested for 1 ms after each turn. The peaks of the copying were the acknowledgements', which waited for the controller's node.
**So answers are about a second sooner, and the cut takes 40% longer.** The scan outlasted the first cut, and ended about ten seconds before the next two. In none of these runs did the catching up slow its senders.

Rounds of the new generation that took in 1.8 times what arrived, and not 2.5, gained nothing. Neither did a lower least size, which these rounds never reach.

### A full core is stopped

While shards were read, which sends nothing, the kernels' ping rose from 8 to 19 ms at 98%. Whenever a machine had no idle time, its host stole about a tenth. We think that the host counts its own work for the machine against the same core, and stops both when that is used up.
No priority inside the machine helps against that. On otherwise idle machines, a thread of niceness 19 did this to their ping, with eight machines for each row:

| The thread | Mean, ms | 95% |
|---|--:|--:|
| None | 2.3 | 4.0 |
| It never rests | 3.5 | 8.4 |
| It rests for 1 ms after 4 | 2.7 | 5.5 |
| It rests for 4 ms after 4, on worse hosts | 3.4 | 7.4 |

So we let the build's, the indexer's and the directory's threads rest for as long as they had waited. In turns of 4 s beside a cut, rounds took 336 ms against 401, and later 276 against 322. The build got 9% less CPU, and the directory 21%.
That is `experiments/critical-path/breather.patch`. It is not in the product, since its cost to a small, saturated cluster has not been measured.

## The rounds

A round of 3 million links put about 6 MB through every node within half a second, and the serving ring's letters waited behind them.
While links arrive, a job's rounds now have 16,384 links for each home, or two and a half times what arrives during one if that is more (`ring.head.CatchUpPace`). The catching up then takes two thirds of the build's time at most, if the nodes can do that.

**The roofline.** A link cost about 3 µs in all. With a third of 62 cores, the ring could take in 7 million a second, and the backlog of 110 million would last 18 s.
But a round waits for its busiest node, and that had 12% idle, which gives the 2.4 million that we saw. To get nearer, windows must leave busy nodes, and the next round must be read during this one's exchanges.

Not built:

- **Larger rounds.** They would save little, since a round of 3 million had 35 requests a node. And each would hold up the serving ring for longer.
- **A second bulk build for the backlog.** A scan's backlog has half as many names as the whole store had, so it would take about half as long again, and leave a backlog of its own.
- **Feedback from the serving ring's lag.** Under a scan it would always say "slower", so only its lower limit would act. That limit is the rule above.
- **A thread of low priority for the new generation's homes.** They are a quarter of a round's cost, and would have to change threads at the switch.

## The switch

We suspected cold caches. But the new generation had run for 80 s, and its feed was idle in those seconds. All 192 replicas had erased their logs at once, and then begun to purge.
The purges took 250 to 320 ms a second and their compiling 100, no idle time was left, and the controller's node hardly ran.

A purge rests in proportion to its waits, but each of a node's three did so by itself. In a large cluster they now begin 2 to 8 s after the switch, by shard, and each rests three times as long (`shard.PurgePace`).

## The build's tails

| Change | Why |
|---|---|
| Spared nodes get a task only if no other replica can do it | The active controller was last in three steps, by 7 to 16 s. |
| A large cluster reads each shard in two halves | 59 nodes would otherwise read 64 shards in two waves, and now need one and a half. Two replicas also share a lost node's reading. Quarters would double the next step's requests again. Small clusters read whole shards, since each part sends the links that it cannot know to be repeats. |
| A task that takes 1.5 times its step's median is repeated on an idle replica (`controller.build.TaskTimes`) | It gains only if a node is over 2.5 times slower than the median. |
| A node holds a request for its task for 12 ms for each member, instead of 200 ms | 64 nodes could report 320 times a second, which is a fifth of the controller's core. A task that ends still replies at once. |

**The 17 s of joining are not one task's.** That task ran for 0.3 s. The rest was about a dozen small steps, in each of which 128 tasks asked 128 others, two or three tasks in a row on each node.
One request for all of a node's outputs would halve that, and is not built. Tasks now [read ahead of a late source](reading-ahead-in-a-shuffle.md).

## What stands in the way

- **Settling and copying still cost freshness.** Slowing a full node's bytes only makes the harm last longer. Such a node should have no part in the build, so tasks must leave it before it holds outputs that all others need.
- **Blocks are served at low priority.** A thread of ordinary priority would keep a full node from holding up all readers. `OutputStore.read` must then check after the read that the output is still the same.
- **The ring waits for the copies of the base,** though only the switch needs them. If it did not, they could go slowly at no cost.
- **The catching up doubles a serving round,** from 180 ms to 360. About 60 ms of that are its letters in the same thread, and the rest is the fuller core. Its own rounds wait 250 ms for the thread that reads, which makes them twice as large as they need be.
- Without a scan, the second run's ring took in 4 to 5 million links a second in full rounds, with half of each core idle.

## Wrong guesses

- That the least rate would cost 10 s of copying. We had counted a mean node's bytes, and had taken a busy core for a sign of links arriving.
- That round trips limited the catching up, because nodes sent few requests. The rounds were few because they were large.
- That a third of the cores was there to be used. The mean says little when every round waits for the busiest node.
