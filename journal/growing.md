# Changing the members, and backups

- **Decision:** a change of membership only edits one list, and a backup reads pages of links at one watermark.
- **Stands:** yes.
- **Evidence:** reasoned, with the bugs that tests found.
- **Repeat it:** `GrowingIT` and `BackupUnderLoadIT`.

## Membership is one list

**Problem.** Nodes must be added, drained and removed under load. Control's stewards already moved
copies and stages off any node that is not a worker, and onto the emptiest.

**Chosen.** A change of membership only edits that list, and nothing tracks its progress: a node is
drained when the plan places nothing on it. So every command can be interrupted and repeated.

- **The address comes from the node's heartbeats**, not from the command. It is typed once, and only a
  node that runs and can reach control is ever added. Taking a changed address without being asked was
  rejected: two machines with one id would take turns.
- **Ids are never used twice.** A removed machine may come back, and must not be taken for its heir.
- **Joining needs no setting.** Founding already required that no listed member knows of a cluster. A
  newcomer that lists only a wiped member would have passed that, so founders must now also list the
  same members. What remains is the wiped founder of a one-node cluster that has grown, if its settings
  still list only itself. It warns of that in its log.
- **A node that cannot find control asks any member for the plan.** Before, it could only be pointed to
  a leader whose address it might not know.

**Found by the first test.** Adding a fourth node hung a whole node within seconds: a shard's leader
committed its own removal, and Ratis deadlocked while closing. See [engine.md](engine.md).

**Not done.** The number of shards stays that of the founders, so a cluster founded with one node
ingests through one leader for good. A backup restored into a new cluster is the way out. [That changed in 0.3](adding-shards.md).

## A backup is pulled, and holds nothing back

**Problem.** A backup must be of one watermark while links and cuts go on, and must not keep what a cut has
deleted. The options that lost were only reasoned about.

| Option | Why not |
|---|---|
| Each node copies its segments | Needs a shared disk, and holds links that cuts have dropped but not purged |
| Hold purges back while a backup runs | A forgotten backup would keep deleted links |
| JSON lines through `/v1/links` | A tagging can leave a link with more than the 16 tags that a batch may have |

**Chosen.** The command pulls pages, each read through the same rules as the ring's feed, at one
watermark. The cluster keeps no state for it. A copy refuses a page once its plan has a later cut as
done, and looks only after reading, since that is the earliest that a purge could have begun.

A restore is ordinary batches, with a producer for each shard of the backup, sent strictly in turn. So
resuming is sending everything again, and "too old" means "saved". That costs the upload twice, and
needs no record of progress that could be lost or be wrong.

## What following the guide on separate machines found

The tests on one machine had passed over all of these.

- **The wait between restarts could end at once.** Control misses a node after two seconds, and `status`
  takes about one. The tests start a node and only then ask. A node's own `status` is whole only once
  control has heard from this very process, so the guide now asks the restarted node.
- **A node with an empty disk waited in silence,** when all the others in its `members` had been removed.
  Its `status`, like a founder's, spoke of `trust-disk`, which is the wrong remedy and a dangerous one. Mended in `6d74c62`.
- **Disks that `df` had as 56% full were 91% full to the nodes,** which counted the blocks that the file
  system holds back as used. An aging policy acts on that figure, and would have cut too early. Mended in `d0a00e8`.
