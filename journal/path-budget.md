# A budget for the search of a shorter chain

- **Decision:** a plain `path` owes a rest for its search, which grows with how busy the node's other threads are, and a replica refuses further searches while too much is owed.
- **Stands:** yes. The first rule, which charged what background work would owe, [was replaced](#a-second-wrong-guess).
- **Evidence:** with and without, on one node of a busy machine. The rivals were only reasoned about, and no large cluster was measured.
- **Repeat it:** `TightBudgetTest` checks the rule. The figures came from another generator's `Desk`, with 60 analysts.

## The problem

A plain `path` has the forest's chain, and then searches for a shorter one for up to 1.6 s, on every shard. It did not search while an index was far behind, which under load was nearly always.
[An index that keeps up](index-speed.md) removes that brake. On one node that took 120,000 links a second, the searches then had a third of the core.

## Options

| Option | Outcome |
|---|---|
| Less time for each search | [It was tried](index.md#wrong-guesses): quiet clusters then never proved some short chains. |
| A fixed share of every core | A script on an idle cluster would get worse chains for no gain. |
| An allowance at each gateway | To bound the shards' work, each of 64 gateways would get a 64th. One long search would then use up half an hour. |
| **Each replica charges what background work would owe** | Chosen. It needs no new measure of how busy a node is. |

## How it works

- A search runs at full speed. Each step owes [the pacer's rest](background-work.md): nothing while it hardly waits for the core, and up to twenty times its own time on a full one.
- A replica refuses once 32 s are owed, which is one whole search on a full core, and goes on refusing for 10 s. Without that gap every search would get one step and none would finish.
- A gateway that is refused begins no search for 200 ms a shard, also when the reason is an index that is behind. Such a try used to cost five requests a shard, each time.
- The answer is then the forest's chain, which does not say `shortest`. A path under a predicate or a rule has no other answer, and is never charged.

The request's flag is new, so the budget applies only once an upgrade is finalized.

## Results

**The gain is not shown.** One pinned node took 120,000 links a second for 45 s. Both versions ran side by side, on a machine whose load was over 100. No answer was wrong.

| | With the budget | Without |
|---|--:|--:|
| CPU of the questions' thread, s | 13.6, 8.6, 16.0 | 19.5, 13.6, 8.1 |
| p99 from send to answer, s | 0.3, 6.4, 2.2 | 0.3, 2.2, 8.6 |

The thread's CPU was lower in the two runs in which the node without a budget kept up best. In the third that node was itself seconds behind.
At 180,000 a second both versions searched little, presumably because the index was behind.

By the pacer's rule, searches get about a sixth of a core of which other work needs half, and a twentieth from 70% on. Below 40% they take what is idle, and that still counts in a link's CPU.

## A wrong guess

The first version changed nothing: 14.9 s of the questions' thread with it, and 14.0 without. The loop of questions had no pacer, so every step owed 0, and the unit test's loop had one of its own.

## A second wrong guess

The sections above describe a rule that hardly limited anything. On three nodes whose other work took 73% of each core, the questions' thread had 22% of all CPU, most of it for these searches.
The pacer charges a step for its wait for the core, and at most twenty times its work. A search's steps are so short that most never wait, and the few that do are capped.

`OptionalWorkPacer` now goes by the use of the node's other threads. Up to 40% a step owes nothing, so a script on an idle cluster loses nothing. From 70% on it owes forty times its CPU.
The thread then took 716 ns a link instead of 2,460, and 7% of the profile, in one run each at 280,000 links a second. The price is that more paths are the forest's chain while a cluster is that busy. How many more was not counted.

Timing longer stretches with the old rule was the rival. It would still have left the search about a ninth of a core that others half fill, which is 1 µs a link at this rate (calculated).
