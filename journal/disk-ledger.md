# One ledger of disk room on each node, with ballast

- **Decision:** every write that can wait reserves its room from one ledger on its node. A ballast file gives a node without room enough to start and to purge.
- **Stands:** yes.
- **Evidence:** failures reproduced by tests, before and after.
- **Repeat it:** `SmallDiskIT` as root, `DiskLedgerTest` and `DiskRoomTest`.

## The problem

Version 0.2.1 counted free space in four places: for logs that catch up, for gaps, for the index, and for the directory. Each looked at the disk and then wrote, so two
could be given the same room. Purges and a job's journals did not look at all. On real small file systems, we saw these results:

| Case | 0.2.1 | Now |
|---|---|---|
| Another file leaves 4 MiB of 1 GiB, and a cut of 400,000 entities is ordered | The node stops | The cut fails and names the room that it needs. With exactly that much freed, it succeeds. |
| A single node starts on a disk without a free byte | It exits | It answers, refuses links, and takes them again once there is room. |
| The same on one node of three | That node stays down | A cut runs on the other two, and its purge makes room on the first. |

The controller's estimates also stopped ingest where there was room:

| Case | 0.2.1 | Now |
|---|---|---|
| One of three disks, about 74% full, is replaced by an empty one | Every batch got 429 for 22 s of a copy of 32 s | No 429 in 36 s |
| A cluster of 0.1 with 30 million links is upgraded, on a disk about 20% full | Every batch got 429 for the whole rebuild | No 429 |

## The design

`platform.disk.DiskLedger` gives out a reservation if the file system's free bytes, less all other reservations, stay above a floor. There are four priorities, each with a lower floor than the last:
background work (gaps, the index and the files of producers), the directory with its merges, journals with the entries that a log has missed, and purges. Only background work
keeps within `disk-limit` and leaves the reserve for a cut, because a limit that was lowered could otherwise never be met.

New batches do not reserve, and nor does the host of a serving stage. They cannot wait, and the controller has already admitted them against what the nodes report as free and unreserved.
So `controller.state.DiskRoom` stays: only the controller knows what a replica lacks, and a batch needs room on three nodes at once.

**Jobs.** A job's host reserves for each ring message and for each export. At the first refusal it reports the stage as paused, and the controller fails the job. The message names the room that would restore that
node's reserve and margin. A follower without room pauses too, but checkpoints go on without it, and new stages prefer nodes with room. Otherwise one full node of three would fail the very cut that frees it.

**The ballast** is a quarter of the data folder, at least 1 MiB, and at most 32 MiB or a twentieth of the disk. A start below the journals' floor deletes it, and so does a purge that would then fit.
Until it fits again, the ledger serves only purges, and the node reports a full disk.

**The refilled disk** was charged 12 bytes a position for its index, and 32 MiB of log for each shard. The index and the log now reserve for themselves, so a replica that catches up is charged only for its segments.

**The rebuilt forest** was charged two new entities for every link of its history: 18 GB for 4,000 entities. A generation now records how many links had been saved when it began, and only later links are charged.

## The options that lost

These were reasoned, and not built.

- **Refuse a job before it starts, by the size of the serving forest.** That must guess how much a cut keeps, and would refuse the bold cut that is the only way out of a full disk.
- **Charge a backlog at the rate of new entities seen so far.** A scan begins without warning, and [then stopped all answers](bugs/burst-into-a-filling-disk-stops-all-answers.md).
- **A ballast of a fixed 32 MiB.** That is 8 GiB for 256 test nodes on one machine, against 256 MiB now. An empty node has nothing to purge.
- **Delete the ballast as soon as the disk is full.** A program that is still writing would take that room too.

## Wrong guesses

We expected less code. The server grew by about 700 lines, because the three classes that went had only 160, and journals, exports, purges and merges had reserved nothing.

We expected to reproduce [the returning node that fills its disk](bugs/returning-node-with-a-gap-still-fills-its-disk.md). Two versions of that story passed on 0.2.1, so its cause is still known only from reading.

## What is left

- A disk that another program fills to the last byte still stops its running node.
- A follower without room still [leaves its shard without a leader](bugs/follower-short-of-room-leaves-a-shard-without-a-leader.md) while a second node is down.
- A repair leaves each disk two margins, and so can end at 90%, where new links soon run out of room. Stopping it at 80% would leave links on two disks for as long as nobody acts, which seemed worse. The status warns beforehand instead.
- By our reading, a replica that repairs a damaged log is still charged for the whole shard, although it frees its old copy as it goes. On a nearly full disk, its batches wait for part of the repair.

## The ballast came back too soon

On an overloaded machine `SmallDiskIT` once found the ballast in place again, 4.6 s after a start without a free byte, and before the shard had a leader. A start drops the links after the shard's
snapshot, and the log writes them again. By our reading, the ballast took that room in between. For 30 s after such a start, whatever the folder has shrunk by now counts as spoken for.
Waiting until the node has caught up would need no such time, but a node that missed a cut needs its ballast back in order to catch up.
