# A restore saves each page as a batch, and builds the forest afterwards

**Decision:** all nodes load a backup's pages through the ordinary write path while there is no forest, and one bulk build follows.
**Stands:** yes.
**Evidence:** measured against the restore through the command. The other options are reasoned.
**Repeat:** `bin/bench-restore 8 80m`

## The problem

The restore of 0.2 sends every link through one client. A gateway unpacks and repacks it, and the ring takes it in as if it were new.
That projected to twelve hours for 93 billion links. Meanwhile the cluster answered from whatever part it had, and called itself healthy.
The target is a million links a second for each node.

## The roofline

A stored link of the workload `weeks` takes 5 bytes, and one of a full-size desk about 9. At the target a node reads 9 MB/s from the store, and receives
27 MB/s for its three replicas. It writes 54 MB/s, since each byte goes to a log and a segment. A gigabit network would allow about 3.5 million links a second for each node.
So the limit is the one core. It has a microsecond for each link, and the build must unpack that link and fingerprint both its names.

## The options

| Option | Result |
|---|---|
| Send pages through the command and the ring | Measured below. It stays, for backups that only the command can read. |
| Copy files into the shards' folders | Not built. It would save the log's write, but it needs the same number of shards or a new way to give out positions, and a recovery of its own. |
| Save pages as batches, and then build in bulk | Chosen. Replication, disk limits and deduplication all exist already. |

## Measurements

Nodes of 2 GB were pinned to one core each, and started without the trained cache. The store was a local folder. Each restored summary equalled the old cluster's.

| Run | Links step | Forest step | Whole command | Links/s for each node | Through the command |
|---|--:|--:|--:|--:|--:|
| 24 million links on 4 nodes, once, on an overloaded machine | 4.6 s | 6.5 s | 13.9 s | 0.43 million | 20.4 s |

## How it stays right

- **Each page is its own producer,** named by the number of the backup's links before it. A shard therefore recognizes a page from any node, in any order.
  The controller commits only the count before the first unsaved page, once a second. Producers are remembered for eight days, so the links must be in within seven.
- **The upgrade's discarded forest is reused.** It has no ring, so nothing throttles ingest and nothing can answer. `ForestRebuilder` replaces it once the links are in.
- **Every commit compares and sets the whole record.** Tokens, policies and audit entries travel in that commit, so a deposed runner cannot add them twice.
- **The rules for settings exist once,** in `SettingsRestore`. A node calls it on its own services, and the command over HTTP.
- **Chunks are not repacked.** Their checksums are verified, and only an admin names the store. Whoever can write to the store is therefore trusted, as they must be for the tokens in it.

## Wrong guesses

- A half-restored cluster is not `whole`, and `local start` waits for that. It would have stopped such a cluster again, so it now waits only for the nodes.
- A fault test that kills "in the middle" would usually miss, since small restores take a second. The test's proxy stalls the first page instead. That also makes the next runner send all other pages again.
- Watches gained owners, which older backups lack. A resumed restore would have taken its own watch for a user's change.

## Next step

The forest takes longer than the links, and starts only after them. Its first step could read each page as it is loaded.
Nobody has measured a restore from S3, of a scan, or on separate machines.
