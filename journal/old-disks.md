# A member that comes back with an old disk

- **Decision:** every restarted Raft member is suspect until it has caught up, and an election then needs a vote to spare.
- **Stands:** yes. [Shard epochs](shard-epochs.md) have since removed its cost on five nodes or more, and [witnesses](witnesses.md) cover several old disks at once.
- **Evidence:** reasoned, and shown by fault tests.
- **Repeat it:** `ForgetfulVoterIT` and `WrongDiskIT`.

## The problem

Raft assumes that a member never forgets. One that returns with an empty disk, or a restored copy,
votes as if it had seen nothing, and can elect a peer that lacks acknowledged entries. That was shown
with Ratis before the build. The node cannot tell: an old disk is a perfectly valid disk.

## Options

| Option | Why not |
|---|---|
| Rejoin under a new id when the disk is empty | Sound, but does nothing for an *older* disk |
| Notice a restore by inode numbers or change times | Catches `cp -a`, but not a restored block device or virtual machine |
| Refuse to vote until caught up | After a power cut nobody has caught up, and nobody ever votes |
| Rejoin under a new id at every start | The same deadlock, and a copy of the whole shard for each restart |
| **Treat every start as suspect, and let suspects vote only unanimously** | Chosen |

An acknowledged entry is on two disks of three. If at most one has gone back, a candidate that *all*
three vote for has it. So a group restarts by itself after a power cut, and one old disk is harmless.

## A wrong guess

That guarding votes was enough. It is not: a leader that was paused and deposed can wake, find the
restored member still in its own old term, and commit with it. So a restarted member also follows
nobody until it has asked the others for their terms. This is the recovery protocol of Viewstamped
Replication, arrived at the long way round.

## What it costs

If one member of a group is gone for good, *and* another restarts before the first has been replaced
(two minutes by default), the two that are left cannot rule out that the missing one knows more. Plain
Raft would carry on. Ringstream refuses, says so, and waits for the third, or for the operator to set
`trust-disk`. With five nodes or more [that is no longer so](shard-epochs.md): control has a vote to spare, and is the witness for the shards.
