# How far a link is from the hardware's limits

- **Decision:** all threads that the ring waits for share one raised priority, replicas without lookups postpone their merges, and a lookup reads neighbouring buckets together.
- **Stands:** yes. A scan gained about a fifth, and eight nodes still miss its target.
- **Evidence:** rivals, most of them in one to three runs on noisy machines. Differences of under a tenth are within the noise.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload scan --rate 0`. [experiments/busiest-node](../experiments/busiest-node/README.md) has the losers and the program that measures the limits.

## The problem

[After the first work on speed](directory-speed.md), eight nodes took a scan more slowly than version 0.1, although their cores were only 65 to 87% busy.
We did not know how much of the cost was necessary.

## The limits

The prices were measured with `limits.c` on four virtual AMD EPYC machines, except those marked as assumed. The amounts are estimates from the formats, for one link of `Scan`,
summed over the cluster, with 85 stages.

| Work | Amount | Price | CPU, µs |
|---|--:|--:|--:|
| Parsing, compressing and hashing | 130 bytes | 2.3 ns a byte, assumed | 0.30 |
| TCP: the request, Raft, lookups, the ring, journals and three copies of the directory | 620 bytes | 0.20 to 0.23 ns | 0.14 |
| Writes: logs, segments, the index, journals, the export, three copies and their merges | 950 bytes | 0.30 to 0.41 ns | 0.36 |
| Checksums and one copy of those bytes | 1,570 bytes | 0.1 ns, assumed | 0.16 |
| Cache misses, when prefetched | 12 | 8 to 11 ns | 0.12 |
| Reads of a known entity from the page cache | 0.12 | 1.2 to 1.7 µs | 0.18 |
| **Sum** | | | **1.3** |

**A warm cluster spent 6 to 8.5 µs, so we are five to six times above that limit.** In a run at 6.5 µs, the directory's files took 1.1, the `feed` thread 1.05, the network 0.8, the ring 0.7 and the JIT compiler 0.65.
Parsing, the index and Raft took 0.4 to 0.5 each. Writes alone were 15% of a profile, three times their price above. We suspect the cost of touching fresh memory in a virtual machine, and have not shown it.

Two other limits are closer:

- **The disk, if the nodes share one.** At 900,000 links a second they write about 850 MB/s. These disks took 950 to 1,475. Three clusters on one machine left their cores half idle, and sometimes stood still together for 20 s.
- **The busiest node.** Every request of every shard needs a lookup on every node, so the slowest node sets the pace. The ring's work falls on two nodes at a time.
  With 0.4 µs of it on top of a share of 0.8, the other nodes can only be about 75% busy, which is what we had seen. And the `ring` thread had nine times the weight of the others, so an export starved its own node's lookups.

`Sprawl` is different. A link needs about 1.7 reads in each generation, which is 2.6 µs. With 8 MiB for the forest, lookups were 35% of all CPU during a cut, and their system calls alone 20%.

## Measuring on noisy machines

The same code took 373,000 to 594,000 links a second on different machines, or on one machine minutes apart. So we compare **the share of all cores' time that the parser gets** in the second half of a run.
Parsing a link is the same work in every variant, so that share rises with the rate and hardly depends on the machine. It cannot show a change that also speeds up the parser.

## What each change gained by itself

Every run sent `Scan` as fast as it was taken, and every answer was right. Shares are in thousandths. The runs of six nodes had a machine to themselves, for 36 or 56 million links.
Those of eight ran three at a time on one disk, for 64 million. "All four" are the threads `ring`, `feed`, `directory` and `peers`.

| Variant | Six nodes | Eight nodes | Verdict |
|---|--:|--:|---|
| Before: `ring` at niceness -10 | 51 to 58, in eight runs | 36; 42 | |
| No thread is raised | 61; 59 | 39; 49 | Better than before |
| `ring`, `feed` and `peers` at -10 | 57; 59; 55 | | The cores were 97% busy, but stages retired late, and the longer ring used the gain up. |
| **All four at -5** | 64 | 39; 43 | **Kept** |
| All four at -10 | 68 | 49; 48 | Faster when warm, but the cold start was slower, and whole runs took as long as before. |
| The JIT compilers at -10 | 56 | | No gain |
| Huge pages for the heap | 57; 58; 56 | | Rates were 3% lower and 4% higher on the same machines. |
| The ring may lag by 2 s | | | The rate was the same, and a question's p99 rose to 6.6 s. |
| Stages of 124 MiB | 57 | | The run was a third faster, but only because little retired in it. |
| Lookups and reads avoid the hosts of stages | 54; 56 | | No gain alone |
| Replicas without lookups evict what they write | 64 | 44; 42 | The `directory` thread took as much CPU as before. |
| They merge 16 runs at once | 50; 57 | | No gain in runs of this length |
| They pause 200 ms between the steps of a merge, not 24 | | 44; 47 | A gain, but their runs would pile up without limit. |

These were added to "all four at -5":

| Variant | Six nodes | Eight nodes | Verdict |
|---|--:|--:|---|
| Lookups and reads avoid the hosts of stages | 65 | 47; 49 | It may be a gain. But second replicas would need filters in memory, and could not postpone merges. |
| All nodes take turns as the builder | 65 | 49; 50 | It may be a gain. But on 64 nodes, every builder would run uncompiled code. |
| Four times as many pages of an export are in flight | 61 | | No gain |
| Eviction | 50 | | |
| The pause of 200 ms | 62 | | The `directory` thread took 12 to 28% less CPU, here and in the next row. |
| Eviction and that pause | 68 | 49; 49 | A lag of 1.5 s on top gave 71. |
| Neighbouring buckets are read together | 60; 62 | | No gain on a scan |

We also switched priorities every 8 s in one run, with eight nodes on four machines. The figures are the mean of six or seven warm periods, and that run's answers were not checked.

| `ring` at -10 | No thread raised | All four at -5 | All four at -10 |
|--:|--:|--:|--:|
| 556,000 links/s | 613,000 | 605,000 | 686,000 |

We chose -5 because Raft, heartbeats and a cut's reads still need the core. We kept a raised priority because [on 64 machines](directory-speed.md#sixty-four-machines) the ring was starved without one. That run has not been repeated.

**Postponed merges** replace the long pause. A replica without lookups starts no merge while a stage waits to retire, unless it has more than 32 runs.
By itself, in three pairs of runs, that cut the `directory` thread's CPU by 17 to 31%. **It did not raise the rate:** the parser's share was 66, 62 and 60 with it, and 63, 64 and 63 without.
We kept it because it writes less in a burst, and nodes that share a disk are short of that. We did not measure it on such a disk.
The price is that lookups which fail over to it check 32 filters or somewhat more, and not about six. It starts to merge when the first replica is down, but not if that one is only catching up.

**Reading neighbouring buckets together** helps when lookups are dense, as in a cut. The labels of a lookup are sorted once, and buckets within 2 KB of each other share a system call.
Each pair below had its own machine, with six nodes, 8 MiB for the forest and 24 million links of `Sprawl`.

| | Before | After |
|---|--:|--:|
| The cut, s | 79; 74; 68; 75 | 70; 71; 56; 71 |
| CPU a link, µs | 37.2; 37.3; 36.0; 37.5 | 33.3; 35.9; 33.6; 35.8 |

## All three together

Eight nodes had a machine to themselves, and were offered 120 million links of `Scan` at 900,000 a second. The two commits took turns, and the warm-up was 60 s.

| | Before, `f6bd450` | After, `325cbe8` |
|---|--:|--:|
| Thousand links a second | No result; 615; 585 | 755; 684; 743 |
| Send-to-answer p99, s | No result; 64; 74 | 28; 52; 35 |
| CPU a link, µs | No result; 10.3; 10.7 | 9.5; 10.4; 9.5 |

That is a gain of about a fifth, and still a miss. The first run of the old code did not end in the 330 s that it had, and its last was disturbed by the machine's host.

## What the priorities cost elsewhere

Six nodes took `WeeklyCut` at 600,000 links a second, in five pairs of runs. The second column has the new priorities and the postponed merges.

| | Before | After |
|---|--:|--:|
| Send-to-answer p99, s | 3.5; 2.3; 3.6; 3.8; 2.2 | 1.2; 1.9; 1.7; 3.1; 1.1 |
| A question's p99, s | 1.6; 1.1; 1.1; 1.8; 1.1 | 0.45; 0.35; 0.23; 0.40; 0.25 |
| The cut, s | 41; 31; 45; 50; 25 | **46; 47;** 29; **57; 30** |
| CPU a link, µs | 9.7; 9.9; 9.9; 10.2; 8.8 | **10.3; 10.5;** 9.4; **11.2;** 8.9 |

Answers come sooner during a cut, and the cut took longer in four pairs of five, because its reads now get less of a busy core.
A fault test with many cuts [took about 7% longer](test-schedule.md#a-slow-machine) on overloaded machines.

## What is left

We did not get near the limit. No thread is more than a sixth of the cost, so no local change can gain much. We expect the most from these, none of which was built:

- A directory entry has 40 bytes, of which 16 name its set. Numbering the sets of a run would save about a third of the directory's writes.
- A warm start. A node spends about 25 s of its core on compiling, and runs at half speed for its first 40 s.
- Fetching the next watermark's links while the slowest shard finishes this one's.

## Our wrong guesses

- We had blamed the idle cores on the number of round trips. The uneven load explains them better.
- We had raised the ring's priority to speed the cluster up. On six and eight nodes, that was slower than raising nothing.
- We took the first run with raised priorities for a gain of a fifth. It had a faster machine.
- We expected eviction to make writes cheaper, by reusing pages, and wide merges to halve the merging. Neither showed.
