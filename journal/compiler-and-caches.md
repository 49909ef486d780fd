# The compiler's queue, and two waits for memory

- **Decision:** below 24 members, the optimising compiler runs at the usual priority. New names fetch their buckets and their sets' rows in batches. The training run waits for its purge. Both copies of a home still write each era's run.
- **Stands:** yes. Larger clusters keep the compiler at niceness 7, because all their runs were made with that.
- **Evidence:** the compilers' logs and profiles of three pinned nodes on a very busy machine. Then nine such clusters ran side by side on a machine of 32 cores that ran nothing else, three times, on other cores each time.
  The same build varied by a tenth there, so **only the compiler's priority is shown by the rates.** These runs checked the count of links, and no answers. [The final runs](performance-0.4.md#the-release) checked those.
- **Repeat it:** a small generator made the streams, with 1,000 connections at full speed and 60 analysts. `bin/bench --nodes 3 --pin 0 --workload scan` is similar. `RINGSTREAM_JAVA_OPTS=-Xlog:jit+compilation=debug,dependencies=debug:file=...` gives the log.

## The problem

Cold nodes at full speed were [slower than in 0.3.1](performance-0.4.md#what-is-slower), and we blamed the standbys' extra work. In a scan's first minute, writing eras did take a tenth of the CPU.
But half of that ran in the quick compiler's code. A read outside the heap shows what that costs:

| `MemorySegment.get`, ns | |
|---|--:|
| The quick compiler, while it profiles | 48 |
| The quick compiler | 8 |
| The optimising compiler | 0.5 |

The log showed that the methods which copy a name were queued for optimising at 24 s, and **compiled at 69 s.** HotSpot's `CompilationPolicy` explains it:

- The queue's order is calls times turns of loops. A method without a loop that was called 50 million times so ranks below one with 32,768 calls and as many turns.
- A trained method that the training run did not optimise stays as it is until the queue is nearly empty. On a full core at niceness 7, that takes minutes.

So new code costs twice: it runs, and it lengthens the queue in front of the code that matters. At the usual priority the same methods waited 6 s.

## The compiler

These are 1,000 links a second over a cold minute. The *scan* has a new name in 85% of its links. The *habits* have millions of hosts, so that many known names are read from disk.

| First set | Scan | Habits | Habits, the last 25 s |
|---|---|---|---|
| 0.3.1 | 126, 150, 147 | 222, 262, 233 | 242, 265, 263 |
| 0.4 before, at niceness 7 | 115, 138, 128 | 189, 246, 201 | 221, 284, 240 |
| **Niceness 0** | 145, 152, 142 | 251, 256, 232 | 320, 318, 299 |
| Optimise after 262,144 calls, not 32,768 | 145, 143, 144 | 195, 241, 193 | 219, 261, 211 |
| That, and much sooner in the packages that touch each link | 60, 64, 114 | 78, 170, 129 | 117, 227, 179 |
| A longer training run, with more compiler threads | 128, 133, 114 | 181, 209, 175 | 196, 242, 205 |
| That, later optimising, and no delay for a long queue | 117, 132, 128 | 173, 217, 191 | 196, 238, 236 |

The second set has the fetches and the training run's purge, which are described below. Its scan has fewer hosts. Its other load was 300,000 ordinary links a second from a cold start, for which niceness 7 [had been chosen](cost-of-a-busy-core.md).
The host held up the cores for 142 s in the first scan.

| Second set | Scan | The fixed rate: an acknowledgement's median, s | Its p99, s |
|---|---|---|---|
| 0.3.1 | 150, 226, 243 | 7.5, 0.4, 2.8 | 17, 17, 24 |
| Niceness 7 | 108, 192, 198 | 4.1, 3.4, 4.0 | 21, 25, 24 |
| 3 | 139, 218, 208 | 9.1, 0.7, 3.5 | 17, 18, 26 |
| **0** | 150, 213, 221 | 6.8, 0.8, 3.1 | 20, 21, 26 |
| −4 | 154, 255, 187 | 12.2, 0.6, 3.0 | 30, 12, 29 |
| 7 for 20 s, and then 0 | 140, 167, 192 | 3.2, 1.0, 4.1 | 22, 15, 33 |
| 0, with small tables outside the heap too | 148, 235, 192 | 2.8, 2.4, 1.8 | 27, 23, 22 |

Niceness 0 beat 7 in all nine runs at full speed, by 4 to 39%. The cold waits are long either way, and no setting is clearly better for them. A node that restarts under load was not timed again.

**Wrong guesses.** We expected more training to help, but it was slower in five runs of six, probably because it puts more methods into the queue.
Thresholds for single packages (`CompileThresholdScaling`) halved the rate. The quick compiler then took several times as long, and we did not find out why.

## The training run

About 30 s after a start, every node threw away some twenty optimised methods, among them those of the memtable and the caches. Its first snapshot had loaded `HeapMemorySegmentImpl$OfLong` through zstd's stream, and all code that reads a `MemorySegment` depended on that class's absence.
The training run had never taken a snapshot or closed a segment. It now waits up to ten seconds for its cut to be purged, which does both. That change was not timed by itself, and the log was not read again.

## Two waits for memory

With the compiler out of the way, a scan's profile had two methods that wait for memory once or twice for each name, in both copies of a home.

- `Memtable.enter` reads a bucket that `findAll` had fetched. But a window's names have more buckets than the processor's cache keeps.
- `NameRunWriter.rowOf` reads a slot and then a row, in 1.3 MB. The writer pauses after 4,096 names, so the table is always cold.

Both now fetch for 128 names at once. The files keep their bytes.

| A scan, after 35 s | Before | After |
|---|--:|--:|
| The table of sets, share of all CPU, one profile each | 6.2% | 1.9% |
| Reading the era's entries, likewise | 1.1% | 1.7% |
| The memtable's reads, likewise | 4.9% | about 2.5% |
| The directory's thread, ns a link, side by side | 2,030, 1,584, 1,430 | 1,780, 1,481, 1,080 |
| The feed's thread | 2,108, 1,923, 1,797 | 1,957, 1,848, 1,549 |
| 1,000 links a second, over the minute | 127, 212, 196 | 150, 213, 221 |

## What lost

**One writer for an era's run.** The standby copied the home's file, and would have written its own only after ten seconds. The prototype, `70b9a6a8`, had two parts:

```java
// HomeAssignment. PartitionReplica and EraFileWait ask this instead of keeps().
public boolean writes(int node, int partition, int era) {
  return keeps(node, partition, era) && node(partition) == node;
}

// RunningHome.write. The second time, the home may be gone.
partitionsOf(era).stream()
    .filter(partition -> !isFirstTime || lineup.home(partition).host().equals(node.self()))
```

| A scan | Both write | One writes |
|---|---|---|
| First set: the directory's thread, ns a link | 3,512, 2,321, 2,097 | 2,096, 1,471, 1,764 |
| Its 1,000 links a second | 115, 138, 128 | 141, 164, 147 |
| Second set, at niceness 0: that thread | 1,780, 1,481, 1,080 | 1,723, 1,209, 880 |
| Its 1,000 links a second | 150, 213, 221 | 140, 230, 197 |

So most of its gain came from running slow code half as often. What is left is about 0.2 µs a link. For that, an era would wait on the home's disk and network, and the simulation could no longer compare the two copies' memories.

**A bucket sort of an era's names** (`00531b9f`). With the quick compiler it took 34 to 52 ns a name against 82 to 95. Optimised, the JDK's sort uses vector instructions, and took 22 to 30 against 26 to 41.

**Less allocation** was not tried. A scan allocates about 2 kB a link, but no site has over 9% of that, and collections take 2 to 3% of the CPU.

## Next

- The profile of a warm node is now flat. On ordinary links, zstd has 7%, Ratis 6 and CBOR 5, and no method of the project has much over 3.
- Time niceness 0 on a large cluster, with a restart under load. If it does no harm, the second setting can go.
