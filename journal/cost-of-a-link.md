# Where a node's one core goes

- **Decision:** write fewer and larger log entries, and parse usual links on a fast path.
- **Stands:** yes.
- **Evidence:** profiles, and before and after.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --warm-up 45 --rate 1.6M`.

## The problem

Eight nodes must take two million links a second, which is 4 µs of CPU a link for everything. The first
version that did the whole job, `baseline`, took 4.6 µs and topped out at 1.6 million.

## What the profile showed

Eight pinned nodes at 1.2 million links a second, 48 s after the start, with the faster parser already in:

| | Share of the CPU |
|---|---:|
| Ratis's threads | 30% |
| The JIT compiler | 26% |
| Parsing and packing | 11% |
| Connections between nodes | 9% |
| HTTP | 7% |
| Unpacking, fingerprints and sieve | 6% |
| The ring itself | 2% |

The guess had been that hashing and union-find would lead. They are the least of it. What costs is work
done a few hundred times a second: an entry passes through half a dozen of Ratis's threads, in code that
is never hot enough to be compiled well, and costs each copy about a millisecond whatever its size.

## What was done

- **Fewer entries.** A busy shard writes every 60 ms instead of every 17, and control every 26 (`20adaa6`). An idle
  one still writes at once.
- **No metrics inside Ratis.** Its timers kept a sampled skip list for each step of each entry.
- **A fast path for usual links** (`FastLinkParser`, `44bf1ce`), in front of Jackson. It only ever declines, so what is
  valid is still decided in one place.
- **A sieve at each shard**, which has [its own entry](sieve.md).
- **Pooled buffers** for the connections between nodes (`1696ae9`).

These were timed together, not one by one. Against `baseline`, run alternately on a quiet machine, with
two million links a second offered for 55 s:

| | Links a second | CPU a link, ns | Median send-to-answer, ms |
|---|---|---|---|
| `baseline` (8eeac64) | 1.55, 1.61, 1.63 million | 4,593, 4,574, 4,636 | 16,110, 11,267, 9,907 |
| 1696ae9 | all that was offered | 3,377, 3,396, 3,327 | 171, 173, 155 |

## What failed: the cold start

A fresh JVM on one core spends a third of it compiling, and runs slow code with the rest. Offered a full
load at once, it falls about ten seconds behind, and needs half a minute to catch up. Two remedies were
tried, each in one pair of runs on a busy machine. Both were only JVM options, so there is no commit.

| Tried | CPU a link, without and with | Slowest 1%, without and with |
|---|---|---|
| Keeping the optimising compiler away from libraries and from control code | 5,746 and 6,277 ns | 9.8 and 9.6 s |
| JDK 25's ahead-of-time cache, trained on a run with cuts | 7,349 and 6,858 ns | 9.6 and 8.8 s |

Neither was kept. The cache gains a little, but takes a training run and 65 MB, and one of three nodes
wrote an empty recording. The cold start is still the weakest figure.
