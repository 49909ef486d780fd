# What whole nodes spend, beside 0.3.1

- **Decision:** the search for a shorter chain is charged by how busy the node is. Summaries and late links no longer list a chunk's rows, names are fingerprinted in a loop of their own, and the optimising compiler makes fewer passes over loops.
- **Stands:** yes. **Every target for CPU is still missed,** and no change in sight reaches them.
- **Evidence:** each thread's CPU and profiles of three pinned nodes, on a busy machine. JVM options ran side by side on a machine whose host had other tenants. No checked answer was wrong.
- **Repeat it:** an outside generator sent `Desk` and `Scan`. `bin/bench --nodes 3 --pin 0 --until-rest` is similar. Sum each thread's `schedstat` in `/proc`, and attach async-profiler with `event=cpu,threads`.

## The problem

Several parts had been made cheaper, and [the whole had become a tenth dearer](performance-0.4.md). So this time nothing was changed that a profile of whole nodes had not shown.

Three cold nodes took 30 million links of `Desk` at 340,000 a second, with 60 analysts who asked all five kinds of question. These are ns a link until the index rested, from one run each.

| Thread | 0.3.1 | Before these changes | |
|---|--:|--:|---|
| Questions | 230 | **1,304** | The search for shorter chains |
| Upkeep | under 160 | **377** | Summaries |
| The index and the pairs | 942 | 694 | |
| Connections between nodes | 1,091 | 1,138 | |
| HTTP | 801 | 787 | |
| Parsing | 661 | 612 | |
| The feed | 672 | 652 | |
| The main loop | 590 | 582 | |
| Ratis | 583 | 485 | |
| Both compilers | 1,278 | 1,520 | The search's code is compiled too. |
| **All** | **7,952** | **9,140** | |

**The regression was the search for shorter chains.** In 0.3.1 a replica refused it, because the index was behind. The summaries took back what the index had gained.
With no `path` among the questions, the versions were level in four runs side by side: 8.8, 7.9, 8.0 and 8.2 µs in 0.3.1, against 8.7, 7.8, 8.1 and 6.8.

**Wrong guesses:** more and smaller rounds, the checks of invariants, and the wait for the third replica. The new version made 840 watermarks against 1,150, and neither of the others showed in a profile.

## What each change gains by itself

| Change | Where it was measured | Before | After |
|---|---|--:|--:|
| [The search's budget](path-budget.md#a-second-wrong-guess) | The questions' thread, ns a link, one run each | 2,460 | 716 |
| A summary reads only a chunk's small dictionaries (`ChunkOutline`) | The upkeep thread, three runs side by side | 548, 451, 455 | 408, 340, 326 |
| A whole chunk is split and joined without a list of its positions | Alone on a core, ns a link for each split and join | 7 to 8 | 1 to 2 |
| Columns of one word share their zeros | Unpacking, alone on a core | 42, 43 | 34, 34 |
| Those two | The index's thread, side by side | 785, 793, 780 | 757, 698, 727 |
| The parser's table of names has 32 KB and not 128, with the shared zeros | The parser's thread, side by side | 750, 853, 850 | 682, 765, 799 |
| Names are fingerprinted, and their slots fetched, in loops of their own | That step's share of a node's profile, one run each | 1.4% | 0.7% |
| Fewer passes over loops | The optimising compiler, four runs side by side | 1,402, 1,315, 1,334, 1,211 | 1,205, 1,138, 1,085, 1,136 |

Alone on a core, the fingerprints' loops gained nothing, since all their memory is cached there. The whole feed thread did not show the gain either, so it rests on that one profile.
With fewer passes, parsing, the feed and the index were no dearer. The middle six rows together are about 0.3 µs, which is less than the spread of the totals.

## What was not kept

| Tried | Result |
|---|---|
| The optimising compiler at niceness 0 or −5, and not 7 | The last third of a minute at full speed cost 4.7 and 4.4 µs at niceness 0, against 5.5 and 5.9; a third run showed no gain. The whole minute cost the same, and the p99 rose from 11 and 15 s to 17. |
| Optimising after 8,192 calls and not 32,768 | The compiler took 0.3 µs more, and the others about as much less, in 46 s. It should pay in runs of a few minutes. |
| The quick compiler waits for 512 calls | It took as long, and HTTP longer. |
| Half the inlining | The compiler saved 0.4 µs, and the feed lost 0.13 for good. |
| No replacement of running loops | The feed, the index and the upkeep took 35 to 85% more. |
| A young generation of 48 MB, to stay in the cache | Nothing. |
| Never inline `DirectMethodHandle.allocateInstance`, by which lambdas capture | Nothing: 2.1% of the profile either way. |
| The same for the quick compiler alone | 3.0, 2.6 and 2.4% less in all, and more in a fourth run whose baseline fell behind. It needs a diagnostic option and a file beside the jars. **This is the next thing to try.** |

The training run covers the way of a link: after 40 s at full speed, 10,458 methods had been compiled with its profiles and 396 without. It asks no question about links, and is too short for the counts of pairs.

## Regressions that were not there

- **`reach` and paths.** The benchmark drew its entities in the order of the acknowledgements, so each run asked 40 different questions, whose times differ a hundredfold. It now asks the same ones. [The figures](performance-0.4.md#questions-about-links) of `reach` are then about level, and those of paths better.
- **Small requests.** 625 requests of one link a second on each of three nodes cost 394 µs in both versions, without the compilers, in one run each.
- **`Pairs`.** Three nodes took 173,000 links a second against 143,000, in one run each. Its profiles differ only in the index, which is cheaper. Later commits [did make it slower](performance-0.4.md#what-is-slower).
- **The disk after a cut and a crash.** Five nodes ended with 152 bytes a link against 153, and had the same of every kind of file. Within 4 s around the cut's switch, the folders went from 188 to 124.
  The runs of sixteen nodes ended about when their cut did, so they probably measured that moment. They were not repeated.

## The distance to the roofline

`Desk` at full speed on three nodes, in ns a link. The first five rows are from the last 40 s of a run of 124 s, before these changes. The last two are over the whole run, until rest. Most rooflines are estimates.

| Part | In the cluster | Roofline | |
|---|--:|--:|---|
| HTTP | 415 | 50 | Four in nine requests were refused, after their bodies had been read. |
| Parsing and packing | 492 | 230 | The roofline is the same code, alone on a core. |
| Connections, the main loop, Ratis and the ring | 1,090 | 150 | These go with events, and not with links. |
| The feed, homes and directory | 900 | 570 | |
| The optimising compiler and collections | 420 | 0 | |
| The index and the pairs | 1,010 | 250 | Their [own floor](index-speed.md#the-roofline) with sorted names is 420. |
| Summaries and copies of the index | 376 | 60 | Three replicas each decompress every chunk. |
| **All** | **about 4,700** | **1,300** | The target is 2,500. |

Three things keep it there.

- **A full core hardly optimises.** After 40 s at full speed the optimising compiler had finished 381 methods, and 660 waited. Over a third of the CPU ran in the quick compiler's code. Only a JDK that stores compiled code ends that.
- **Code that runs a few hundred times a second runs from cold caches,** we think. A request costs 400 µs of the HTTP thread, and no method in it stands out. The machine has no counters of misses to prove it.
- **Freed CPU is spent again.** With the search's budget the cores had room, so the beat shortened: 1,125 watermarks instead of 738. Only a rate at full speed says what a link must cost.

An idle node takes 6.0% of a core without the compilers, against a target of 2%. Connections and the main loop have 3.5 points of that, mostly for heartbeats, and measuring the data folder twice a second has 0.3.

## Next

- A format of chunks with the small dictionaries outside the compressed part would spare summaries their 0.1 µs of zstd.
- The counts of pairs read each link 2.25 times. Their survey is a quarter of their time.
- A search could look for a meeting before it has expanded all of a hub, since any link between the frontiers then ends it.
