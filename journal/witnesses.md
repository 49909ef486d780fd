# Every node witnesses the controller's history

- **Decision:** each node keeps the newest committed round that it has seen. The controller's members vote for no log that lacks it, and a leader that lacks it refuses everything.
- **Stands:** yes. [The safety argument](../docs/older-disks.md) describes the result.
- **Evidence:** reasoned, and shown by fault tests.
- **Repeat it:** `OlderDisksIT`, `FirstGrowthIT`, `OlderDisksTest`, and `bin/simulate 1 80`.

## The problem

On six nodes of 0.2.1, two members of the controller lagged, two returned on snapshots, and the fifth stayed away. The four elected a leader, and a hold
vanished, although the sixth node had acknowledged that hold and still ran. [An earlier entry](bugs/two-old-disks-turn-the-controller-back.md) had dismissed such
witnesses, because they are heard only after the election, when the version numbers may have caught up. A cluster of 64 nodes has 59 of them.

## Options

| Option | Outcome |
|---|---|
| Larger quorums | If all five must elect, one lost node and a power cut stop the cluster. If four must commit, any two that are down do. |
| Compare versions of the metadata | It misses watermarks, and a history that went back uses the numbers again. It is kept for nodes that have no mark yet. |
| A random id for each leader, checked after the election | It notices every case, but the wrong leader then has the newest term. It would overwrite the only good log when the fifth member returns. |
| A floor for votes, as the shards have | It prevents the election, so the cluster heals when the fifth member returns. It cannot hear a witness that comes later. |
| **The ids and the floor** | Chosen. The floor is one call to the existing `FloorCheck`. |
| No vote until every node has been asked | After a power cut with one node lost, its six seconds would come before the election and not overlap it. So only the leader waits, and a witness that starts late stops the cluster without saving the good log. |
| Sync the mark before acting on a reply | It adds two syncs to the main loop four times a second. An older mark is only a weaker witness, so a background thread writes it once a second. |
| Under `trust-disk`, rebuild the controller from a witness's metadata | It would keep the lost holds. But the positions, checkpoints, watches and audit log are not in the metadata, and would contradict it. Not built. |

## What it costs

After a power cut from which one node does not return, the leader waits for that node. On six nodes that shared four busy cores, the first fresh answer came after 11.2 s in 0.2.1,
and after 16.7 s with witnesses. That was one run of each, by hand. The effect on ingest was not measured.

## Wrong guesses

- **That heartbeats could replace the calls among the nodes of a cluster that grew from one.** A healthy cluster sends heartbeats only to its leader. A first node that
  returns on an image of its machine, with its older settings, would hear none, and would lead alone for good. `ClusterHasGrown` stays. Only the sole member's own comparison of versions was deleted.
- **That a leader under `trust-disk` can stop any node that knows more.** A deposed leader would stop healthy nodes so. It must first be confirmed by a majority.
- **That only witnesses have the lost metadata.** Nodes without a controller copy newer metadata from each other, so the members that went back soon have it too, and would ignore
  a controller with lower versions. A vouch therefore raises the version by 2³².
- **That a node without a mark can be treated like a disk from before the growth.** Its newer metadata was then no objection. `WitnessCheckTest` caught that.
- **That the status should name every node that is ahead of some member.** On real processes it named four nodes, of which only one had the hold. It now names those that are ahead of all.
- **That growing from one node would need a restart** once `members` must list the newcomer. Only the next start reads that setting, so `nodes add` reads the file again.
