# Why a group waits when it cannot tell

- **Decision:** no rule for voting is relaxed. In each case below the cluster waits.
- **Stands:** yes.
- **Evidence:** reasoned. Each marked test shows its wait.
- **Repeat it:** `SecondMemberTest`, `TwoFaultsTest`, `CatchUpRoomTest`, `ReplicaMaintenanceTest` and `MetadataCacheTest`.

## Where waiting is the only safe course

Each of the first four has a twin, in which the running nodes have the same files and hear the same messages, and in which going on loses something confirmed.

| The wait | Why |
|---|---|
| A cluster of one restarts while a second node that never joined is away | In the twin the second did join, both confirmed a hold, and the first returns on a snapshot from before. The status now says what it waits for (`SoleMemberWarningTest`). |
| Of three members, A is lost and B restarts | In the twin A and B confirmed a hold that had not reached C, and B returns on a snapshot. |
| Most of the controller's disks are empty, and another has everything | In the twin that majority confirmed one more hold just before it was wiped. Witnesses hear of a change only with their next heartbeat, so they cannot exclude it. |
| Most of the controller's folders were moved by copying | In the twin the copies are from before that majority's last entry. |
| Two replicas are lost before the third has an acknowledged write | No reachable disk has those links, and a fresh answer must include them. |
| A follower has no room for what it missed, and the third replica is down | A new link must be on two disks, and the second has no room even for the earlier ones. |

The last row explains only why that shard takes no links. It does not show that the shard must lose its leader, and so serve no reads.
So the marked tests of the third and the last row ask only for what is safe: a leader once the operator vouches for the complete disk, and a leader that serves reads but acknowledges nothing.
[The losses that stay](losses-that-stay.md) have a page of their own.

## Where a fix is possible, and was not built

- **Empty disks in the controller.** Nothing can go on by itself, but an operator could be let to accept that loss.
- **A shard of one whose dead joiner is being replaced.** Opening the log alone once it reaches the floor is unsafe here. A lost state of its disk may have committed a list of all three, and the other two could then elect a second leader. It needs a new epoch, which `ShardQuorumRecovery` begins only for logs that are open.
- **A damaged segment in a cluster of one.** Nobody can say which links its unreadable chunks held, so deleting it may destroy the last trace of links that the cut keeps. Only a cut that drops every link could do so safely.
- **A peer passes on a lost job together with a change of members.** Taking only the members from such metadata would leave placements that name unknown nodes. Letting the folder join needs a durable record that no purge of that job has begun, and there is one only of purges that have ended.

## A removed node that still runs 0.3.0

Once the upgrade is finalized, 0.3.0 itself closes every connection to the cluster, so that node cannot hear of its removal, and keeps its replicas. To tell it, a member would have to claim a level that the cluster has left. On real processes the same folder lost its replicas within seconds when it was started with this release.
