# A view is a forest of its own

- **Decision:** A view is the main forest's code behind a filter, with its own generations, ring and homes. Forests share only the reading of links.
- **Stands:** yes. It misses its target: eight views of 5% were to cost under 15% of the fresh rate.
- **Evidence:** One run of each variant, on a machine that had several times more work than cores. So the figures are CPU time at a fixed rate. The fresh rate itself was not measured.
- **Repeat it:** `bin/bench --nodes 5 --workload office --rate 200k --analysts 4 --ask connected,group --warm-up 70 --duration 20 --views 8`, `bin/simulate 4000001 4000100`, `ViewJobsTest` and `ViewsIT`.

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

## What failed

- In the first fault test, views of nearly everything had stages of a few thousand blocks, and an audit of them took three minutes. A view that lacks a quarter of all links is now built again, and a busy one gets eight shares sooner.
  The test also got more memory and less load, so that case has not been timed again.
- On a nearly full disk, every view that waited for room was due to fail at the same moment. Now only the largest does, and the others get the room that it frees.

## Limits

- A main forest whose filter cache is full reads its filters again when a new view takes a share.
- A build keeps the memory that it began with. Views that are created during a cut's build therefore borrow from the stages' room until it ends.
- A refresh whose predicate no longer compiles, or whose nodes disagree on the time, is tried again without a warning. `view_now` shows it.

## Next

Measure the fresh rate on a quiet machine, with views by `kind`, and then on 64 nodes, where each view's rounds cost far more in messages.
Lend the free shares to the views that exist, which would give them larger caches and eras. After that, let the views' rounds share their requests.
