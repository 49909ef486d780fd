# An era's end is spread out, and nobody waits for the news of it

- **Decision:** a node spreads the writing and copying of an era over a quarter of the era, and its merges take a few percent of a core until they fall behind. The head uses a retired stage in memory for 400 ms more, and looks its waiting questions up together.
- **Stands:** yes.
- **Evidence:** counts and waits from the simulation, and CPU from three real nodes. **The spreading gained no time on 24 fast nodes,** and has not been timed by itself on slow ones.
- **Repeat it:** [experiments/era-ends](../experiments/era-ends/README.md), and `bin/bench --nodes 3 --pin 0 --workload scan --rate 42k --forest-memory 128m`, which gives each node the eras that it has among 64.

## The problem

On 64 machines, [the p99 from sending to a fresh answer](where-the-time-goes.md) was 1.4 s, and 0.9 s while no era ended. The directory's thread took 32 ms a second there, nearly all of it in bursts, at a raised priority, on all nodes at once.
[The metadata's part](metadata-as-changes.md) has notes of its own.

## What an era costs

The counts are from the simulation, for 128 partitions on 64 nodes and an era of four million names. The syncs of the last column were counted on 36 nodes, each of which has the same six replicas.

| For one era | Before | Now |
|---|--:|--:|
| Files that a node stores | 12 | 12 |
| Its syncs for those, and for the metadata | 24 and 8 | 18 and 2 |
| Requests for pages that it sends or serves | 22 | Unchanged |
| The same, for the stage's host | About 150 | Unchanged, but over 0.6 s |

On a real node the directory's thread took 35 to 45 ms for an era of 64,000 names, within 200 ms. Every fourth era added a merge of 35 ms, and every sixteenth adds one on all three replicas.
Writing the run was about half of that, and a quarter of the thread's whole time went on ticks and reports that worked out the same missing file again.

**The roofline.** A node reads 3.3 MB of its memtable, and writes 1.8 MB three times over. With the prices of [the hardware](busiest-node.md#the-limits) that is about 6 ms, so we are six or seven times above it.
But it is under 1% of an era either way. The fault was that it came at once, so we spread it and did not tune it.

## The changes

| Change | Why |
|---|---|
| A home pauses after every 4,096 names. | It wrote all at full speed. |
| The partitions ask the stage's host in turn. | All questions pass through that node, and 128 requests arrived together. |
| A merge pauses 32 ms after a step, not 4, and a standby's 192, not 24. The pause halves as later eras retire. | All partitions are ready after the same era. Six merges took half of a core. |
| A merged run's filters are read into the page cache before it replaces its inputs. | The next claims would read them frame by frame. For a run of 256 eras that is 4,000 reads. This is reasoned, and not measured. |
| A folder is synced once for a stage, and not for each file. | The controller hears only of whole stages. |
| A replica remembers its first missing file, and all replicas wake together. | See above. |

| The directory's thread, on each of three nodes, in ms | Before | After |
|---|--:|--:|
| In its busiest tenth of a second | 30, 30, 38 | 17, 14, 17 |
| In its median tenth | 0.6, 0.6, 0.6 | 0.4, 0.3, 0.4 |
| In a second, on average | 14.8, 14.7, 15.1 | 17.7, 16.6, 17.3 |

That is one run of each on a busy machine, with other changes in between, and the network's thread took a fifth more in the second run too. Still, short steps probably cost more in all, since each finds the processor's caches cold.

**The price** is also a longer replay. An era retires up to a second later, so a failure replays that much more. Nothing is spread while a second era waits or a node is stopping.

## Timings of the spreading

24 nodes, each pinned to a core of a quiet machine, took a scan of 900,000 links a second, with `--forest-memory 280m`. The commits took turns, and every answer was right.

| ms | Before, `65f322af` | After, `15e67a3a` |
|---|--:|--:|
| Send to answer, p99 | 570, 365, 340 | 370, **783**, 382 |
| A question, p99 | 383, 139, 110 | 122, 280, 190 |
| The longest time without a fresh answer | 434, 229, 137 | 283, **889**, 266 |

That is no gain, and we did not find the cause of the gap of 889 ms. These nodes were less than half busy, and shared one disk.
We kept the spreading for the 64 machines, where the same thread takes 190 ms an era, and a round about as long. Later runs there had other changes too, and their p99 was set by slow rounds and single events, so they neither confirm nor refute it.
To decide it, time those machines with `EraSpread.MAX_MILLIS` at 0 and at 1,000. If that shows nothing, set it to 0, which shortens the replay.

## Two stalls at the head

We found these by reading who waits when a stage retires.

1. The head looked every waiting question up again, each with a request of its own.
2. It then asked other nodes to resolve through the retired stage, before they had stored that version. A node that resolves questions waited, and a home declined its sets.

36 simulated nodes took 60 ms on average to store a version, and got 200 questions a second through seven eras. These are the p99 and the slowest of a fresh answer, in ms, for three seeds.

| The network | Before | Questions looked up together | And the head waits 400 ms |
|---|--:|--:|--:|
| Quick: the median answer takes 10 ms | 124, 236 | 42, 199 | **19, 37** |
| Slow: 200 ms | 299, 417 | 293, 417 | 293, 417 |
| Slow: 200 ms | 340, 403 | 340, 403 | 340, 403 |

So the stall shows only where a sync takes longer than a few messages. The second column has one run with a few dozen slow answers, so trust the third more.
The exact cure would be to pass the retired count, with its ring epoch, in every request. The wait covers every kind of request at once, and costs one more hop of the ring meanwhile.

## Our wrong guesses

- We believed that the stage's host served all three replicas of every partition. It serves only the home, which passes the file on.
- We expected a node's own work to explain a gap of a second. It is a fifth of that on those machines. We think that the rest was waiting for the slowest of 64 nodes, once for each version.
- We meant to give the directory's thread a low priority. Its fetches hold up retiring, and a priority cannot say that a merge is late.

## What is left

- A large stage still leaves its host in pieces of 24 KB on 64 nodes, which is 3,000 requests for 80 MB. A scan's stages are a few pages for each partition.
- A fifth of the thread's time is misses of the cache, as a home reads its memtable in sorted order. Copying the era into parts of 4,096 names first would avoid them.
- One file for both of a partition's runs would save another six syncs and four requests.
- Each retired stage makes the feeders' cached roots stale, so they look their sets up again.
