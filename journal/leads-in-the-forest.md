# What became of the leads from the tests of the forest

| Lead | Outcome |
|---|---|
| A list takes older mutes from old metadata | [Fixed](bugs/a-node-that-is-behind-leaves-older-mutes-out-of-a-long-list.md). |
| Fetching names runs unpurged jobs on the feed loop | [Fixed](bugs/full-page-of-members-always-times-out-and-stalls-the-ring.md), but not tried with a costly predicate. |
| The console orders a cut with a count from before a tagging | Such a cursor already counts again (`DryRunCursorTest`). Not run in a browser. |
| A batch that its sender gave up on is saved | The testers showed that these were batches in doubt, which the promises allow. |
| A tagging's `matched` depends on whether it passes a cut | Left, since each count is exact at its own watermark. |

There was no time to try the rest. As described, each costs time or a refusal, and none a wrong answer:

- Stale questions are refused for 25 s with `forest-memory` at `4m`, after resets or on one long chain.
- With a watch and a running job, a forest without copies is rebuilt only after 30 s.
- A node stops if a partition's folder is removed under it.
- A build's list of blocks may pass its task's memory on a full-size shard.
- Frequent faults may keep a large view from becoming ready.
- A hop that fails blames the node that it called.
- The indexer can miss a main file as well as a late one.
- A path along thousands of names of one batch, in a large group, may always get 503.
- Cuts that share a build may fail one by one for lack of room.
- A cursor of members has no bound of its own over hundreds of eras.
