# The shards match indicators, and views are checked like cuts

- **Decision:** Watches without targets read each stored link once, on a replica of its shard. Watches with targets have an evaluator for each forest, and every switch of a watched forest passes one guard.
- **Stands:** yes.
- **Evidence:** Tests and the simulation. The options were compared by arithmetic, and only the chosen one was built.
- **Repeat it:** `IndicatorsIT`, `bin/simulate 9000001 9000060`, and `bin/bench` with `--watch 1m`.

## The problem

In a trial, 198 of 200 random domains were "connected" to an unrelated domain controller. A second victim of a known address raised nothing, and no alert named a host, a time or a sensor.
[Polling the forest](watches.md) cannot give any of that, because it has only fingerprints. Its cost also grows with the list: a million unseen names would take 5 s a pass.

## Where to match

| Option | Cost | Against |
|---|---|---|
| Poll the forest | 16 MB a pass for a million names, through the controller | No patterns, neighbours, links or muted names |
| At the homes, as new names are claimed | One probe for each new name | The same, and every rebuild claims all names again |
| As a shard applies a batch | Three replicas unpack every link | It delays acknowledgements, and old links still need a second way |
| **A replica reads on from a position** | About 100 ns a link, and one request for each shard and pass | The controller sends those requests, and each list to each node once |

The last costs the same for any length of list, and leaves the head out. On 64 machines a request costs 0.45 ms at each end, so passes come every 12 ms for each shard, which is 4% of the controller's core.
A node's table takes about 12 bytes a name beside the names. A filter of 16 to 32 bits a name answers for nearly all names that are not watched.
Networks and suffixes are ranges of the index's keys, which nest or are disjoint, so one binary search finds all that match.

## Neither lost nor repeated

A position moves only after the alerts before it are committed, and the log drops a sighting that has alerted. So reading twice is harmless, and positions are saved only every 5 s.
A new name joins the next pass, and a separate search reads the links before that. One bit records that it has ended.

Before a cut, the names and pairs that have alerted are sought in the links that it keeps. That search begins during the build, once the passes are beyond the cut's scope: whatever alerts later has a link that stays.
Only its last few links are read during the freeze. A pair is kept as a keyed fingerprint of 64 bits, and the shards get a mask of the pairs in doubt, so a network with millions of neighbours does not list them all.

A view changes at a refresh, a tagging or a cut. All three now freeze the rings and check both generations at one watermark, if a watch uses the view. The freeze stops the main ring too; one for each forest was not built.

An alert's `a` is the pattern, and not the entity that matched. Otherwise one network could raise millions of alerts without `each_neighbor`, which alone has a bound.

## What it costs

Each row is one run of `scan` with a million names, on three nodes of 2 GB that shared an overloaded machine. Every answer was right.

| Links/s | Analysts | Alerts timed | Alert p50, p99 (ms) | Send-to-answer p99 (ms) | Peak memory of a node |
|--:|---|--:|--:|--:|--:|
| 100,000 | yes | 23,897 | 326, 564 | 341 | 838 MiB |
| 300,000 | no | 19,037 | 431, 1,099 | 903 | 868 MiB |

In a profile of the second run, the watches had 59 of 3,228 samples outside the compiler, or 1.8%: 40 in the shards' search, 9 in reading alerts' links, and 10 in asking for both.
The fresh rate itself was not compared with and without a watch. Patterns, neighbours and large clusters were not timed.

With the check of views taken out of the guard, seed 9000001 loses an alert, so the simulation does test it.

## Next

- Shards report known pairs again in every pass in which they have a link. For busy names, a node should keep the pairs too.
- The lists are in every snapshot of the controller, which is written after each 4 MiB of log. With a million names that is about 35 MB each time, and may show in a large cluster.
- A new pattern reads all old links, though the index has its ranges.
