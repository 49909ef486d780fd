# A file's name exposes a folder that was overwritten

- **Decision:** the controller's log renames an empty file as it grows. Snapshots of volumes stay unnoticed while every witness is away.
- **Stands:** yes. [The safety argument](../docs/older-disks.md) describes the result.
- **Evidence:** reasoned, and shown by fault tests. Nothing was timed.
- **Repeat it:** `LostDisksTest` and `VoteCounterTest`.

## The problem

[Two folders that `cp` had overwritten](bugs/folders-restored-with-cp-pass-for-originals-and-a-hold-is-lost.md) voted as originals. The test for a copy must never fire after a power cut,
because four members of five that all take themselves for copies elect nobody.

## Options

| Option | Outcome |
|---|---|
| Compare the change time of `synced` with its modification time | `cp -r` leaves them equal. |
| Write the change time into `synced` | That file is not synced, so after a power cut its inode can be newer than its bytes, on every node. |
| Record the change time of a file that is never written | `chown -R`, a relabelling for SELinux and Kubernetes's `fsGroup` change it too, some at every start. |
| Give `synced` a new inode again and again | Each time takes a sync of the file and of its folder. |
| **A name that follows the log** | Chosen. It needs no clock and no sync. It misses a tool that overwrites in place and also deletes extra files, and a copy that lacks only the entries of the last 100 ms. |

## Why snapshots cannot be noticed

The cluster promises that five nodes go on without an operator if one is lost and the others restart, and also if a zone with two of them is lost. Take members A to E.

1. Since the cluster works without D and E, A, B and C alone must be able to confirm a hold.
2. In the first run, D and E stop at time T, and A and B are snapshotted. A, B and C confirm a hold. C is lost, A and B return on their snapshots, and D and E start.
3. In the second run, power fails on all five at time T, and C never returns.

A, B, D and E start with the same bytes, inodes and file times in both runs, at the same time of day, and hear the same messages. They must answer in the second run, so they answer in the first, without the hold.
To wait for C would break the promise about restarts. To need four members for a hold would break the one about zones.

A client can know more, and [is then refused](clients-as-witnesses.md). But it need not call before the cut does.

`TwoFaultsTest.twoOldDisksAndTwoThatLagElectNobodyWithoutTheFifth` asks for the safe result, and is expected to fail.
