# Nodes get the metadata as changes, and store it off the main loop

- **Decision:** a heartbeat's reply has the changes since the node's version, encoded once for all nodes. Another thread stores a version, and the three versions of an era that only concern memory are not stored. A guard finds syncs in the places that rounds wait for.
- **Stands:** yes.
- **Evidence:** counts from 64 simulated nodes. On 26 real nodes with a fast disk, the gain in waiting was within the noise.
- **Repeat it:** `MetadataNewsTest` and `CalmSyncsTest`. [experiments/era-ends](../experiments/era-ends/README.md) has the counters.

## The problem

On 64 machines, 89 to 100% of the slowest links were sent near the end of an era. An era makes four versions of the metadata: its successor opens, and it is sealed, retired and freed.
The controller encoded all 14 KB of each for every node. Each node then synced it twice, on the loop that also acknowledges batches. That took 20 ms at the median and 408 at worst, and every round waits for the slowest node.
A home also synced a folder under the lock that claims need.

## What changed

| For one era, on 64 nodes | Before | Now | The least possible |
|---|--:|--:|--:|
| Encodings of the metadata by the controller | 256, of 14 KB | 4, of under 150 bytes, and one more for each version that a node skips | 4 |
| Bytes of metadata that it sends | 3.6 MB | Under 40 KB | |
| Syncs of the metadata, on a node | 8 | 2 | 1 |
| Syncs on its main loop | 8 | 0 | 0 |
| Syncs under the directory's lock | 2 | 0 | 0 |

The syncs were counted in the simulation. The encodings and bytes follow from the code and from the sizes that the test bounds.

- **The controller keeps the last 32 versions that it has sent,** and compares a node's version with the newest. So a node that missed several gets their sum.
- **A change fits only a copy from the same history.** After an accepted loss, two histories can use one number. The whole used to heal such a copy, and a change would keep it wrong for good. So the news names the controller's tenure, and every node gets the whole once from each new controller.
- **Opening, sealing and freeing are not stored.** A node that restarts has lost its stages and homes, and files of an unretired era carry their ring epoch.
- **The writer only writes.** The main loop publishes the version afterwards. Much code on that loop reads the metadata twice in one task, and the simulation could never show a change in between.

## Timings

26 nodes, each pinned to a core of a quiet machine, took a scan of 650,000 links a second. The commits took turns, and every answer was right.

| ms | Before, `eeadbf69` | After, `1fd25b74` |
|---|--:|--:|
| Send to answer, p99 | 480, 432, 351 | 373, 590, 371 |
| The longest time without an acknowledgement | 157, 221, 186 | 144, 156, 143 |
| The longest time without a fresh answer | 341, 388, 200 | 116, 441, 276 |

Only the second row shows a gain. Syncs are quick on that machine, so what the change removes is small there. With every sync 100 ms slower, a prototype of it had cut an era's longest gap on six nodes from 241 ms to 41.

## Options that we did not take

| Option | Why not |
|---|---|
| Store no version of an era | A node's version is also its testimony against a controller that has gone back to older disks. A retired stage gives files their lasting names, so the testimony must cover it. |
| Append the changes to a log on each node | It saves one sync an era, and needs a new file, its repair and its scrub. |
| Let `freed` wait for the next `opened` | A version now costs one early heartbeat from each node. The stage's memory would stay for a whole era. |
| Wake only the parts of a node that a change concerns | In a profile of ten eras, all listeners together were too small to tell from the noise. A read's compiled rules are still dropped at each version. |

## The guard

`SyncGuard` knows when a thread is on the main, ring or feed loop, or holds the directory's lock. A sync there logs a warning once, and fails `CalmSyncsTest`.
It found two more: the founding permit, and a read that sets a damaged segment aside. Both are rare, and are marked so. The deleting of merged runs also left the lock, since a large file takes long to delete.

**Our mistake:** at first the guard failed any seed of the simulation. 200 seeds passed, and then about one in a hundred failed for others, on the damaged segment. A rare sync is not the fault that we look for, so the guard is strict only in a calm run.

## What is left

- A question about members, a path or links names the newest version, and a node that lacks it declines. So it can still wait for the slowest node's sync of an era's end, though it needs only the jobs.
- Every node syncs its witness's file twice a second, which is now five times what the metadata costs.
