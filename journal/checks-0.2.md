# How the promises of version 0.2 were checked

- **Decision:** an [independent checker](../checker/README.md), written from the documents alone, stays in the repository and is run after the last fixes.
- **Stands:** yes.
- **Evidence:** measured, in the recorded runs below, and with 61 planted mistakes that the checker must catch.
- **Repeat it:** `python3 checker local --dir /tmp/check --upgrade-from OLD/bin/ringstream`, and `python3 checker self-test`.

The harness's oracle was written by the server's authors, so both could share a misreading of a promise. The independent
checkers of 0.1 were thrown away, so nobody could repeat their checks. This one is kept. Its README lists what it does not check.

## Giving it real load

The first runs, [further down](#the-first-runs), sent a few thousand links a second, because the model keeps every link in Python.
A second reader, who had not read the server either, listed the promises again and extended the checker.

- **Load.** Each batch now carries its links in 20 or 40 disjoint, equal copies, and the model holds one. Every kind of question is still checked, about every copy.
  A separate bulk stream with known groups would have needed a second model for cuts, holds and mutes, and its own checks of paths and listings.
- **Three more promises:** a name alerts again (`ALERTS_AGAIN`), ingest goes on during a cut (`INGEST`), and `purged` waits for an absent member (`PURGED`).
- **Probes** send a link to each node and ask about it. A time of over 120 s in which none succeeds fails the run.
- **Faults** are aimed at the moment when a job takes effect, and one strikes during a repair. Sequences go out of order, and very old ones are sent again.

## The runs under load

These are all the runs that were made. Over 96% of the entities were on disk at the end of each. Before `325cbe8`, the runs on one machine shared it with other work. At that commit each had eight cores to itself.
An upgrade is from `2b18123`, under load, and counts as a fault. No run lost or doubled a link, or gave a wrong answer.

| Commit | Cluster, and forest memory | Faults | Links | A second | Cuts done | Answers | Second alerts | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `51c7dd1` | One machine, 4m, upgrade | 13 | 13.1M | 41,000 | 7 | 18,368 | 970 | Kept |
| `51c7dd1` | One machine, 4m | 11 | 1.1M | 4,300 | 20 | 16,384 | 2,212 | Kept |
| `51c7dd1` | Machines of one core, 4m | 10 | 17.0M | 27,000 | 2 | 3,427 | 9 | Kept |
| `51c7dd1` | Machines of two cores, 16m | 10 | 35.7M | 58,000 | 5 | 8,504 | 342 | **Two alerts missed** |
| `89bc07e` | One machine, 4m, faults at switches | 14 | 0.6M | 1,900 | 23 | 14,864 | 1,991 | Kept |
| `89bc07e` | One machine, 16m, one away past `replace-after` | 3 | 7.7M | 30,000 | 16 | 11,039 | 1,897 | Kept |
| `89bc07e` | Machines of one core, 4m | 10 | 16.7M | 27,000 | 2 | 2,623 | 0 | **142 s without a fresh answer** |
| `89bc07e` | Machines of two cores, 16m | 10 | 39.9M | 64,000 | 7 | 11,539 | 657 | Kept |
| `89bc07e` | Machines of one core, 4m | 10 | 2.0M | 3,300 | 11 | 8,412 | 1,649 | Kept |
| `2badc22` | One machine, three nodes, 64m, upgrade | 10 | 7.8M | 38,000 | 12 | 10,058 | 1,316 | Kept |
| `7c37dcc` | Machines of one core, 4m | 10 | 18.2M | 29,000 | 2 | 5,285 | 8 | Kept |
| `7c37dcc` | Machines of two cores, 16m | 10 | 42.4M | 68,000 | 7 | 12,362 | 772 | Kept |
| `7c37dcc` | Machines of one core, 4m | 10 | 2.2M | 3,600 | 15 | 14,030 | 2,239 | Kept |
| `7c37dcc` | One machine, 4m, upgrade | 13 | 13.8M | 37,000 | 7 | 16,056 | 862 | Kept |
| `7c37dcc` | One machine, 4m | 12 | 1.1M | 4,100 | 20 | 16,663 | 2,255 | Kept |
| `7c37dcc` | One machine, 4m, faults at switches | 15 | 0.4M | 1,500 | 26 | 18,824 | 2,131 | Kept |
| `7c37dcc` | One machine, 16m, one away past `replace-after` | 3 | 7.3M | 28,000 | 18 | 17,327 | 2,282 | Kept |
| `7c37dcc` | One machine, three nodes, 64m, upgrade | 9 | 7.8M | 40,000 | 12 | 10,076 | 1,229 | Kept |
| **`325cbe8`** | One machine, 4m, upgrade | 13 | 12.3M | 35,000 | 7 | 12,253 | 697 | **Failed, because [the check was wrong](#the-runs-after-the-last-fix)** |
| **`325cbe8`** | One machine, 4m, upgrade, the same seed with the corrected check | 13 | 13.5M | 37,000 | 7 | 13,711 | 737 | Kept |
| **`325cbe8`** | One machine, 4m | 14 | 1.5M | 5,000 | 20 | 18,099 | 2,327 | Kept |
| **`325cbe8`** | One machine, 4m, faults at switches | 15 | 0.6M | 1,800 | 27 | 18,927 | 2,752 | Kept |
| **`325cbe8`** | One machine, 16m, one away past `replace-after` | 5 | 17.7M | 39,000 | 17 | 24,900 | 3,096 | Kept |
| **`325cbe8`** | One machine, three nodes, 64m, upgrade | 14 | 12.6M | 40,000 | 15 | 14,950 | 1,850 | Kept |
| **`325cbe8`** | Machines of one core, 4m | 10 | 2.1M | 3,600 | 16 | 15,438 | 2,419 | Kept |
| **`325cbe8`** | Machines of one core, 4m | 9 | 14.7M | 25,000 | 3 | 8,585 | 79 | Kept |
| **`325cbe8`** | Machines of two cores, 16m, no builder killed | 8 | 42.5M | 71,000 | 7 | 13,822 | 909 | Kept |
| **`325cbe8`** | Machines of two cores, 16m | 9 | 41.7M | 70,000 | 7 | 12,484 | 621 | Kept |

The ten runs at `325cbe8` came after the last fix, and the eight at `7c37dcc` after the fixes for the first two findings below. Both rounds had new seeds, with the same workloads, kinds of fault and limits.

The run with the outage of 142 s was also repeated once at `7c37dcc`, with its own seed and plan. It passed, with 18.3 million links and a longest outage of 40 s. Its two kills by role met other nodes.

**One limit is looser than in the first runs.** The last cut of a run had 120 s, and now gets another second for every 50,000 links that were offered. That was set before any run under load, because
a cut reads every link. Three of the runs at `7c37dcc` needed it: their last cuts took 121, 168 and 241 s. At `325cbe8`, four took 120, 167, 182 and 204 s. A second reader checked the other changes to the checker, and found them as strict.
But `PURGED` had nothing to check in five runs at `7c37dcc` and six at `325cbe8`, and `INGEST` allows a pause of 5 s where the documents promise 2.5.

Each run on separate machines had five nodes with TLS, and ten minutes of load with these faults: a killed builder, a burst of five times the rate, power lost
on one node, a partition, a disk of 20 operations a second, power lost on all, a head killed at a switch if one came within 30 s, 150 ms of delay with 3% of loss, a one-way
partition, and power lost on all while one machine was destroyed. An empty machine took its place one to five minutes later.

### What they found

1. **Two first alerts were missed with no fault at all.** The ring was about 1.5 s behind. Two names matched from watermark 275, and a mute took effect at 284.
   [The switch of generations](watches.md#the-switch-of-generations) was changed afterwards, and no later run missed an alert.
2. **An overloaded ring refused every fresh question, instead of slowing the senders.** Senders were throttled at a lag of about 250,000 links. On one-core nodes with 4 MiB
   for the forest, and with a job under way, that is ten seconds, or twice a question's time. After a power cut this lasted 84 s in one run and 142 s in the next.
   The allowed lag now shrinks with the ring's rate. The longest outage was then 39 s, but those nodes still had five more of 11 to 29 s that no power cut caused.
3. **On those nodes a job hardly gains on 30,000 links a second.** In each such run up to and including `7c37dcc`, a cut or a mute ended only when the load did, after eight to eleven minutes.
4. **A one-core node can be marked slow just after its restart,** for round trips of 118 to 151 ms. This happened twice, and once it kept a really slow node from being named.
   A burst alone marked no node, and no healthy node was marked at `7c37dcc`.

### Recovery times at `7c37dcc`

Each is the longest time around the fault in which no node took a link and answered about it. The separate machines give one sample each,
and their nodes started 2 to 3 s after a power cut. The machines differ in speed by up to a factor of two.

| Fault | Two cores, 60,000 links/s | One core, 4,000 | One core, 30,000 | One machine, killed processes |
|---|--:|--:|--:|--:|
| The builder is killed | Under 2 s | Under 2 s | Already in an outage | Under 2 s |
| Power fails on all | 13 s | 20 s | 39 s | 6 to 10 s |
| The same, and one is lost | 20 s | 25 s | 24 s | 15 s |

A slow disk was named after 8 to 12 s, and a slow network after 10 s.

### The runs after the last fix

**One of the ten failed, and the check was wrong.** In the upgrade of five nodes, version 0.1 failed a cut for lack of memory, 3.6 s before the first node of 0.2 listened.
The documents of 0.1 allow that, but `MAX_DROPPED` judged the cut by the promise of 0.2. Since `1c1a38e`, a failed cut is excused only if 0.1 itself reported that failure, with that reason.
Someone who had not written the change checked it, and found that it excuses no cut that 0.2 fails, even one that 0.1 accepted.
The saved record then passed. The same command was run once more, met the same failure of 0.1, and passed.

**Some faults on separate machines missed their aim,** so these rows count only the faults that struck.

- The first run on two cores killed no builder, because the role moved while the nodes were being asked. The second was added for that reason, and did kill it.
- On one core at 30,000 links a second, two nodes were killed as the builder at once. Service is promised only without one, and it stopped for 15 s.
- The head was killed at a switch only on one core at 4,000 links a second.
- The empty machine came after 110 and 130 s on two cores. On one core it came only after the load, so it did not catch up under load there.

The three nodes ran without `loss_and_restart` and `kill_during_repair`, which can need the operator in a cluster of that size.

The recovery times are measured as above.

| Fault | Two cores, 60,000 links/s | One core, 4,000 | One core, 30,000 | One machine, killed processes |
|---|--:|--:|--:|--:|
| The builder is killed | Under 2 s | Under 2 s | Two nodes were killed | Up to 2.3 s |
| A disk is limited to 20 operations a second | 8 and 12 s | 4 s | 12 s | Not tried |
| Power fails on all | 10 and 14 s | 19 s | 19 s | 6 to 9 s, or up to 11 s with an old disk |
| The same, and one is lost | 19 and 20 s | 22 s | 26 s | 13 to 15 s |

**A repair under load can interrupt fresh answers.** In the second run on two cores, `replace-after` ran out during a cut, and the empty machine joined three seconds later, so replicas moved away and back.
Four outages of 3 to 10 s followed, which took 22 of the next 25 s. In the first run the machine joined before `replace-after` ran out, and there was none. We have not separated the two causes.

A slow disk was named after 8 to 17 s, and a slow network after 10 to 12 s. In both runs on one core, the node whose disk had been slow was marked again for 30 s after the power cut, although its disk was no longer limited.
The upgrade stopped service for 6 s with three nodes and 64 MiB. With five nodes and 4 MiB it was 28 and 30 s, of which the first 12 were before the upgrade, when the ring of 0.1 was full.

### What they do not show

- No group was larger than one copy, which has under 1.5 million entities, and no run sent more than 263,000 links a second or had more than five nodes.
- On separate machines at 30,000 links a second, no hold was set before `325cbe8`, because the jobs before it took too long. The other runs set holds.
- The upgrade ran only on one machine. With 4 MiB, the ring of 0.1 was full some seconds before it, and refused fresh questions and one mute, and at `325cbe8` also one cut.
- Only about 500 answers at `7c37dcc` and 950 at `325cbe8` were marked stale. [The checker's README](../checker/README.md#the-promises) lists the promises that it does not check.

## The hour of faults

**`bin/soak 3600 905` passed at `325cbe8`, after it had failed at `7c37dcc`.** Each run had a machine of eight cores, and the test, its seed and its limits were the same.
It demands that every promise is kept, and that nothing grows on the two nodes that are never restarted.

| Commit | Faults | Cuts | Exchanges | Promises | Live heap of node 0: early, late and allowed, KiB | Of node 1 |
|---|--:|--:|--:|---|---|---|
| `7c37dcc` | 359 | 56 | 277,712 | Kept | 45,171, **52,438,** 51,525 | 46,159, 48,404, 52,562 |
| `f6bd450` | 357 | 56 | 281,843 | Kept | 36,850, 38,402, 42,788 | 37,616, 39,019, 43,592 |
| `325cbe8` | 388 | 56 | 286,096 | Kept | 35,213, 38,285, 41,069 | 36,676, 39,800, 42,605 |

Resident memory, threads, open files and disk stayed within their limits in all three. We stopped a run at `857007f` after 17 minutes, because the code had changed.

**The cause was a cache.** `LinksPerNeighborService` kept up to 32 counts of neighbours, or about 9 MB, and dropped one only to make room, although each serves a single watermark.
With an expiry of 30 s, the heap was 8 to 14 MB smaller.

**That first fix was wrong.** It also expired counts that were unfinished, so a client that waited over 30 s between empty pages would never have seen the end. A reader and `TightBudgetTest` both showed it.
Now only a count that one request finished expires. The others stay until they are evicted, as before, so questions about very large hubs can still fill that cache.

The heap still grows by 2 to 3 MB in half an hour. Histograms point to the table of producers, which is bounded, and to the Raft logs between snapshots. No run has been long enough to show it level off.

## The first runs

Each node had 4 MiB for the forest, and over 98% of the entities were on disk at the end.
The runs on one machine shared it with other work. An upgrade is from `2b18123`, under load, and counts as a fault.

| Commit | Cluster | Faults | Links | Cuts done | Answers | Lost, doubled or wrong | Alerts missed |
|---|---|--:|--:|--:|--:|--:|--:|
| `ec0c668` | Five nodes, with an upgrade | 9 | 503,283 | 15 | 9,044 | 0 | 0 |
| `9c69bc6` | Five nodes, with an upgrade | 14 | 1,460,411 | 17 | 12,535 | 0 | **3** |
| `6e4811f` | Five nodes | 10 | 868,795 | 18 | 5,985 | 0 | 0 |
| `6e4811f` | Five nodes, one away past `replace-after` | 3 | 986,139 | 23 | 10,102 | 0 | 0 |
| `6e4811f` | Five separate machines, with TLS | 8 | 1,387,255 | 19 | 9,263 | 0 | 0 |
| `6e4811f` | Three nodes, with an upgrade | 10 | 667,678 | 10 | 5,922 | 0 | **2** |
| `ae0dc20` | Five nodes, with an upgrade | 15 | 1,409,468 | 19 | 13,660 | 0 | 0 |
| **`6cb98a3`** | Five nodes, with an upgrade | 8 | 625,874 | 16 | 8,648 | 0 | 0 |

On separate machines, power failed on one node, on all, and on all while one lost its disk. Two nodes were cut off, twice. One node's
packets to the others were dropped, one had 150 ms of delay and 3% of loss, and one was stopped for 400 ms of every 500.

### What they found

The two runs that missed alerts failed. The checker was not loosened, so a later run may fail in the same ways.

1. **A second alert can be missed.** All nodes were killed just after a cut had disconnected three watched names. New links connected
   them again, for good, and they raised no second alert. A first fix was only partial. [The switch of generations](watches.md#the-switch-of-generations) now excludes it.
2. **A brief connection can raise no alert.** Two names matched for at most four watermarks before a mute took effect, while the active controller
   was stopped for 400 ms of every 500. They alerted only when they matched again. The same change excludes this.
3. **With two of five nodes cut off, the other three gave no fresh answer** until the network healed, 14 to 15 s later. This happened both times.
   Service is promised only without one node.
4. **A lost node together with a restart of all** left clients without a fresh answer for 14 to 19 s. The cluster needed no operator.

### What they did not show

- Only 11 answers in all were marked stale, so stale answers have hardly been checked.
- The load was light, at some thousands of links a second, and no run had more than 1.5 million links or lasted over seven minutes.
- Each fault on one machine waited for the last to be repaired, so a fault during a repair was not tried there.
- The runs on separate machines and on three nodes were not repeated after `6e4811f`.

## What the last runs of the fault suite found

After the features had been merged, the long tests ran in rounds, mostly spread over twenty machines. The round at `2006079` passed, and so did
the checker there: all 22 promises, over 1,275,378 links and 15 faults. These failures came before it.

| Test | Failure | Cause and fix |
|---|---|---|
| `RetiringIT` | A replica never caught up after a power loss. | **A bug.** The member had raised its term for a handover just before it lost power. On restart it refused the leader before Ratis could reply with that term. `2006079` lets that reply through. |
| `BadNetworkIT` | A cut stayed at 99% on a network with delay and loss. | **A bug.** A new generation had to come within half a second of the newest watermark, which the serving one did not manage either. It may now switch once it is level with the serving one. A replacement for a lost forest still needs the half second. |
| Seed 595 | A shard lacked some links. | **A bug,** [described with the epochs](shard-epochs.md#a-replica-that-was-discarded-for-no-reason). |
| `StormIT`, `BadNetworkIT` | They hung after their verdicts. | The test network could not close while a relay's queue was full. |
| `FullDiskIT` | Five batches gave up. | The test waited for batches that a full cluster must refuse, before it ordered the cut that makes room. |
| `PartitionIT`, `BadNetworkIT` | They failed before their faults. | Their set-up assumed where the head and the builder would be placed. |
| `WrongDiskIT`, `DamageIT` | A node could not listen. | Those machines gave the tests' ports to outgoing connections. Later runs used a network namespace with the usual range. |

Someone who had not written them checked each change to a test.

Three more tests failed during the last changes, on a machine that was about three times slower than usual.

| Test | What happened | Cause |
|---|---|---|
| `ConsoleOverHttpTest` | Slow readers were not dropped. | **A bug.** The reply to a pipelined request began before the last one had ended, whose end then took the connection off the list of readers. A new test fails on the old code. A client that pipelines an API request behind a file now stays on that list, and may be closed early. |
| `ConsoleCanvasIT` | A double click expanded nothing. | We infer that the driver's two clicks were too far apart. They now carry one timestamp. |
| `CutStepsIT` | It kept every promise, but took 623 s, and the limit is 600. | [The machine was overloaded,](test-schedule.md#a-slow-machine) and the new priorities may have contributed. |

## In short

In [ten runs after the last fix](checks-0.2.md#the-runs-under-load), four of them on separate machines, version 0.2 kept all 25 of its promises over 159 million links.
One of those runs failed at first, because the checker blamed 0.2 for a cut that 0.1 had failed before the upgrade.
No earlier run lost or doubled a link, or gave a wrong answer. Three missed alerts, in ways that have since been [fixed](watches.md#the-switch-of-generations), and one gave no fresh answer for 142 s.
[The journal](checks-0.1.md) has the independent checks of version 0.1, and its hour of faults. Version 0.2 [passed that hour](checks-0.2.md#the-hour-of-faults), with 388 faults, after a cache that had failed it was fixed.
