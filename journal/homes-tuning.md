# Rounds go over a grid, and a home keeps one table

- **Decision:** From 16 homes on, a round's requests are combined along rows and columns. A home keeps its latest eras in one circular table of bounded size.
- **Stands:** yes.
- **Evidence:** Single runs. Profiles are from four cold nodes on an overloaded machine, where a cache miss cost about 85 ns even when many overlapped. Steps that did not change varied by a third between runs.
- **Repeat it:** `bin/bench --nodes 8 --pin 0` has similar workloads. A busy head sums up its rounds in its log every ten seconds. `HomeRelayTest` counts the requests.

## The problem

With [homes](homes.md), the feed and the directory took 4.3 to 5.7 µs for a link of a scan, and desk traffic was a fifth slower than without them.
On 64 virtual machines, a scan stopped at 900,000 links a second. There a packet cost about 150 µs, and so a request 0.45 ms at each end. Rounds were paced for a twentieth of that.

## The roofline

A new name must be hashed, miss in a cache, a table and a few filters, be sorted, and be written three times. That is about ten cache lines and 100 bytes, so under 0.5 µs.

An exchange of all with all costs each of 64 nodes 64 × 0.9 = 58 ms for each of its windows. A round had three or four exchanges, and a node up to two windows.
On a grid of eight by eight, a node sends 14 requests however many windows it has, which cost 13 ms. The bytes travel twice.

## What each change gained

Figures are ns a link over all nodes, in the part of the profile that the change touches.

| Change | Workload | Before | After |
|---|---|--:|--:|
| A merge copies records without decoding them, and maps each row once. Standbys merge 16 runs at a time. | Scan | 1,148 | 261 |
| One table for the latest eras: one probe, no fresh memory, and no filters for those eras | Scan | 737 | 476 |
| The same, where it spares reads of runs | Desk | 329 | 76 |
| Eras of twice as many links, with the new merge: the whole directory | Desk | 480 | 166 |
| A name is cached with its set's latest label, and sets are read in batches | Mixed sites | 1,590 | 970 |
| The cache has its tags apart from its slots | Scan | 273 | 347 |
| | Desk | 145 | 191 |

The tags were meant to spare a miss two cache lines, and gained nothing here. That version read each slot long after fetching it. The batches have since fixed that, but the two layouts were not compared again.

| Change for many nodes | Why |
|---|---|
| Relays on a grid | 14 requests an exchange, instead of 64 for each window |
| Sets are looked up with the binds | One exchange fewer |
| Rounds of up to 3 million links, 3 ms apart for each request, and credit for 2 s of lag | A ring that keeps up still lags by up to three rounds, so credit for 1 s would throttle it. |
| A request for an era's file waits at its source | Up to 384 replicas asked again every 40 ms, many of them at the builder. |
| A set takes 17 bytes in a bundle, not 40 | Every bundle passes the head. |
| No homes on the head and the controller, from 32 nodes on | Their cores fill first. |

Together these took the scan on 64 machines from 0.9 to 2.8 million links a second. They were not timed one by one. A round then took 300 ms at 900,000 a second, and 700 to 800 at full speed.
Most nodes were a quarter idle, but the head was full. Three more changes followed from that run.

| The head's or a node's requests | Change |
|---|---|
| 1,300 a second to resolve 190 questions | The homes take turns at resolving them, in batches. |
| 268 a second for windows | One node of each row hands them out. |
| A third of the relayed requests were empty | A second bind is common to all only if most windows of the last round needed one. |

With those, and with other work on the cost of a link, the scan reached 3.0 to 3.4 million. At 900,000 a round took 210 to 420 ms, and a link was answered in 0.95 s at the median and 2.1 to 3.6 s at the 99th percentile.
The limit was then the slowest machine, which had no idle time while the mean had 38%. It was also a builder, but that took only 4% of its core. Moving its homes away at full speed cost gaps of 8 s.

Letters of different steps never share a request. A combined reply waits for its slowest letter, and a bind that awaits a leaf could otherwise hold back the reply that the leaf's window needs.

## Memory

A memtable takes one stage's memory, which with 2 GB is a million names, and those of all views take another. The head starts no round while three eras' names are unretired.
On four nodes or more and without views, memtables use the idle room for stages. Otherwise they come out of the filter caches, which keep at least a quarter.
A home that has taken over other partitions, or lags behind the rest, exceeds its share.

## Recovery

Four nodes took a scan at 90,000 links a second on the overloaded machine. These are the longest times without a fresh answer, from one run each, and they include the cold start. No answer was wrong.

| The node | Killed (target 2 s) | Silent (target 3 s) |
|---|--:|--:|
| A plain home | 2.1 s | 2.8 s |
| The head | 3.5 s | 2.4 s |

## Stalls on starved cores

Seventeen nodes on six shared cores went 14 s without a fresh answer. Two false alarms of silence had moved homes. Half a minute later they were evened out again, and that new ring epoch
fed all six million links once more. An era was bounded in links, which assumed idle cores. Now it also ends after 5 s of rounds, and homes are evened out only when little would be replayed.
The same cause would explain the earlier gaps of 43 to 98 s, but those were not reproduced. Four busy loops on each of four nodes' cores gave no gap over 2.6 s.

## A slow network

`BadNetworkIT` gives five nodes a round trip of 340 ms, breaks a connection now and then, and sends 15,000 links a second, nearly all between known names. The forest has 8 MB.
The ring took 3,000 links a second, and no fresh answer came in 120 s.

A round is five to seven round trips: the window, the claim, one or two binds, and up to three lookups of sets. So it takes about 2 s at any size, and only its size sets the ring's speed.
Each row below is one run on an overloaded machine.

| Version | The ring's speed | New ring epochs | First fresh answer | The cut |
|---|--:|--:|--:|--:|
| At first | 3,000/s | 3 in 120 s | None | Not reached |
| No grid when rounds wait for distance, rounds of up to 50,000 links, and no evening out while the ring is 10 s behind | 19,000/s | 12 in 80 s | 24 s | Just over 120 s |
| The same again | | 7 in 110 s | 106 s | Stopped |
| Calls outlive a broken connection, and rounds have up to 127,000 links | 55,000/s while catching up | None | 16 s | 85 s |
| The same again | 59,000/s | None | 51 s | 94 s |
| A link's sets are followed only until they meet, so a round takes 2.0 s instead of 2.4 | 64,000/s | None | 7 s | 75 s |

The changes within a row were not timed one by one. Of the cut's 85 s, the build took 43, catching up 26, and taking over 16.

**Larger rounds.** A round was sized as if all its names were new. It now stretches up to sixfold if the last one took little room. A wrong guess costs at most 16 MB of memtables over all homes.
From two nodes of ordinary memory on, the main forest's rounds are already larger than that, so only small forests and views change.

**Broken connections.** Each cost a ring epoch and its replay. There were three ways out.

| Option | Verdict |
|---|---|
| Feed the window again | Wrong. Its names are bound already, so its pieces would never reach the builder. |
| Make claims, binds, relays, windows and ring messages each safe to repeat | Five mechanisms, each with its own proof |
| Keep replies below all of them, in `ResumableCalls` | Built. A handler still runs at most once. |

Each call lists its caller's open calls, so the other node keeps only those replies. It also names the process that it is for, which costs one round trip at first contact.
A connection that falls silent is not tried again, so a paused or cut-off node is noticed as soon as before. The simulation's network has no such layer, and its lost messages still end epochs.
The cost of the extra envelope was not measured.

**A slow home** now waits up to 8 s for an era to retire before it moves, so that less is replayed. Only a unit test covers that; the gaps of 8 s on 64 machines have not been measured again.

## Wrong guesses

- **Prefetching the entries of an era that is being written** moved the cost and did not lower it: about 500 ns before, and 600 after.
- **Overlapping rounds** seemed the next step. But it adds requests, and requests were the limit.

## Next

- A question still takes about two rounds. Starting a round as soon as the last one's claims are in should save a quarter of that.
- Traffic that mixes all sites is still slower than without homes: 242,000 links a second against 313,000, with a cut. Each node learns every name and set for itself.
- On a slow network, a third of a round goes to following sets through retired eras, at one round trip for each step. Two rounds are then near the time limit of a fresh question, so many are refused.
- The credit of senders allows 250,000 links of lag however slow the ring is.
- A directory larger than memory has not been timed with homes.
