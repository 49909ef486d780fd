# A view is a forest of its own

- **Decision:** A view is the main forest's code behind a filter, with its own generations, ring and homes. Forests share only the reading of links.
- **Stands:** yes. It misses its target: eight views of 5% were to cost under 15% of the fresh rate.
- **Evidence:** Three runs of each of two versions on a quiet machine, and otherwise one run of each variant on an overloaded one. The figures are CPU time at a fixed rate. The fresh rate itself was not measured.
- **Repeat it:** `bin/bench --nodes 5 --workload office --rate 200k --analysts 4 --ask connected,group --warm-up 70 --duration 20 --views 8`, `bin/simulate 4000001 4000100 4500001 4500050`, `ViewJobsTest` and `ViewsIT`.

## The problem

On a mix of public logs, one group held 2,234 of 2,255 entities, so nearly everything was connected. A mute could thin the graph, but only for everyone at once.
On the same logs, a view of `kind in ["logon", "tcp/5985"]` was ready in 1.6 s. It has 34 entities, and the recorded intrusion is one group of seven.

## The design

These options lost on paper:

- **One ring for all views,** with the view's number in each label. It would send the fewest messages. But a slow predicate would delay every view, and refreshing one would rebuild all.
- **One build that writes all bases.** The cut would then wait for the slowest view, or start again without it. Separate builds that stay level share their reads too, and any of them can fall behind alone.
- **A separate count before each job,** to find the views that it leaves alone. A build's first step reads the same links, so it counts, and the build ends there if the count is 0.
- **Memory set aside for views.** Every cluster would pay for it. Shares now come out of the main forest's memory only while views hold them.
- **Rebuilding the main forest for a tagging that a view reads.** The tagging is counted as before, and only waits for those views. It can no longer pass an earlier cut, because a view has room for one next generation.

A question is bound to one generation before it starts. That makes `view_now` exact without passing it through every kind of answer.

## Builds

Three nodes of 2 GB held 12 million links of 37 days. The CPU time is that of the build threads.

| What is built | Seconds | CPU seconds |
|---|--:|--:|
| A view of everything, which was also the nodes' first build | 4.9 | 6.3 |
| A view of the last day | 1.3 | 0.5 |
| A view that reads all links and matches none | 1.4 | 1.1 |
| Eight such views together | 2.5 | 2.9 |
| A cut beside those eight, which stayed ready | 3.8 | 5.4 |
| A cut without views | 4.1 | 4.1 |

So each further view costs about a quarter of a reading. With 160,000 links on three nodes of 1 GB, 16 views of 4% and one of everything were ready in 5.1 s. A cut then took 4.0 s, and left all of them ready.

## Keeping up

**Roofline.** Eight views of 5% take in 40% of the links again. The threads of the main forest use 16% of a node's CPU, the compiler aside, so the views should add about 6%.
Each must also test every link, and send its own messages.

Five nodes took 200,000 links a second of `office`. Each pair of runs ran side by side.

| Variant | Without views, µs a link | With eight | More |
|---|--:|--:|--:|
| Staged forest, 1 GB, heads that rest for 250 ms | 15.8 | 22.2 | 40% |
| Staged forest, 2 GB, heads and journals that rest for 500 ms | 14.0 | 18.3 | 30% |
| Homes, 2 GB | 14.2 | 25.9 | 82% |
| **Homes, with windows limited by the links that they select** | 14.3 | 20.2 | 42% |
| The same, with 100,000 links a second of `scan` | 23.1 | 29.9 | 29% |

The second row changed two things at once, so it does not show what each gained.

A round has at most as many links as an era has room for names, and a view's eras are small. At first those were the links that it *read*, so a view of 5% ran many nearly empty rounds.
Now a shard's last window reads on until it has selected its share.

The wrong guess was that unpacking would be the cost. Once shared, it was 2% of a profile. The rest is the forest's own work, and more of it than the roofline assumes: a random twentieth of `office` seldom repeats a name,
so a view's small caches miss. The benchmark's predicate is also evaluated row by row, which was a third of the views' reading. One on `kind` is evaluated once for each distinct value.

### Eight nodes on a quiet machine

Two clusters of eight pinned nodes ran side by side, and each took 600,000 links a second of `office`. The figures are of 12 s after a warm-up of 45 s, so the compiler still took a tenth.

| | µs a link | The main forest's p99, s | The slowest view's lag at the end, million links |
|---|---|---|---|
| No views | 8.2, 7.3, 6.8 | 0.37, 0.36, 0.28 | |
| Eight views | 11.8, 12.0, 10.1 | **2.36**, 1.23, 0.75 | 4.3, **11.2**, 1.1 |
| More | 44%, **63%**, 49% | | |

The version before the changes below gave no result within 88 s in any of its three runs. With them, the runs ended after 75 to 87 s, and without views after 70 s.
So eight views already fill the cores at this rate, and fall behind. That most likely explains [the run at 1.3 million](performance-0.3.md#growth-and-views-at-cb25b0d3) that gave no result, since the benchmark waits for every view. It was not repeated.

**A better roofline.** The main forest's three threads take 0.9 to 1.0 µs a link. Two fifths of that, and eight tests of 10 ns, make 0.5 µs, or 7%. The views take 3.3 to 4.7 µs.
These are the threads' µs a link, as medians of the three runs:

| Thread | No views | Eight, before | Eight, after |
|---|--:|--:|--:|
| `feed`: windows and homes | 0.78 | 1.47 | 2.02 |
| `scan`: the views' reading | under 0.1 | 1.57 | 1.46 |
| `directory` | 0.13 | 0.63 | 0.73 |
| The collector | about 0.1 | 0.38 | 0.58 |
| `peers` and `ring` | 1.50 | 1.81 | 1.95 |
| `build`: views that catch up in bulk | | 0.89 | 0.35 at most |

The earlier version fed fewer of its links through rings, so its `feed` and `directory` look cheaper than they are.
A profile of five nodes at 200,000 a second had suggested the changes. It had 25% in the compiler, 14.5% in `peers`, 11% in `feed` (3.3% for lookups on disk), 6% in `scan` and 3.4% in `directory`. They were not timed one by one.

| Change | Why | Kept |
|---|---|---|
| Parts of a time are computed without a `LocalDateTime` | 2.9% of the profile, and half of the views' reading | Yes |
| A skipped link counts as an eighth towards a view's era | Each view ended eras as often as the main forest | Yes |
| With over four views, each rests for 1 s between rounds | A round has as many requests for 5% of the links as for all | Yes |
| 24 MB of shared chunks, in place of 12 | A second of links should fit | No. It was in these runs, in which the collector took more, and `scan` hardly less. |

Three nodes of 1 GB also took 100,000 links a second with 16 such views and one of everything. All were ready and within 2 s at the end, and the broad one answered all 24 fresh questions after its build. No node passed 740 MiB.

## A broad view that refused questions for minutes

The first version of `ViewsIT` has three views of nearly everything, five nodes with forests of 8 MB, and 15,000 links a second. It never passed, and was made lighter, which was wrong: it had found four faults.
Run again, it took 114 s to get through its first audit of the views, and 87 s for a cut, which left a view far behind.

| Cause | Fix |
|---|---|
| A round and an era take about the same time at any size, so a ring's speed is proportional to its memory. Only two views could get eight shares. The third kept one while 15 lay idle, and went through 98 eras where the others had under 20. | `ShareLoans` lends up to 16 free shares, by each view's part of the links, and calls them in for new views. |
| Only a serving generation was built again when far behind. A new one that met a burst ground on, and blocked its own replacement. | It gets as long as its build took, and is then built again. |
| A view's cache of labels kept its first size. | A new ring epoch sizes it again. |
| Shares were cut from `forest-memory`. At 8 MB, one had eras of about 700 names and a few KB of caches. A fifth of a node's profile was names looked up on disk, and nearly half of that was filters being loaded again. | A share is at least as large as on a node of 1 GB, and no view gets more than the main forest. |

The last fix changes only clusters that lower `forest-memory`, and probably gives that test most of its gain. The fixes were not timed one by one.
The first rule for loans halved the largest first. Beside 16 narrow views, that left a view of everything two shares, so narrow views now give way first.

With the fixes, the first version passed four times in four. Its 18 cores were shared with other tests.

| Load average, of 32 cores | The test, s | Its longest wait for a cut, of the 120 s allowed |
|---|--:|--:|
| About 125 | 211 | 16 |
| Over 130 | **441** | **102** |
| 40 to 85 | 184 | 15 |
| 75 to 90 | 233 | 28 |

In the second run, the main forest's own build took 53 s, and the third view had to wait for its turn. The sensors never stop, so a slow run has more links to build and to judge.
That margin is thin, but CI loads its machine far less. `ViewsIT` has its first workload again.

## What failed

- On a nearly full disk, every view that waited for room was due to fail at the same moment. Now only the largest does, and the others get the room that it frees.

## Limits

- A main forest whose filter cache is full reads its filters again when a new view takes a share.
- A build keeps the memory that it began with. Views that are created during a cut's build therefore borrow from the stages' room until it ends.
- A view that is catching up takes no question, fresh or stale, until it reaches the watermark that it aimed at.

## Next

Profile `feed` at 600,000 a second. The likely cost is that each view looks up the same names in files of its own, which one table of names for all forests would end.
`scan` takes 180 ns for each link and view, which suggests that views that lag no longer share their chunks. One window that reads for all views would fix that, and share their requests too.
Then measure the fresh rate, with views by `kind`, and on 64 nodes.
