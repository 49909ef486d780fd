# Healing after a loss and a restart

- **Decision:** control has five members, of which any four can start again. It records the log entry that each shard has acknowledged, and on that evidence lets two members of a shard go on in a new epoch.
- **Stands:** yes.
- **Evidence:** reasoned, checked by planted bugs in the simulation, and run on eight separate machines.
- **Repeat it:** `bin/simulate 1 3000`, the unit tests `RecoveryEpochTest`, `DiscardedReplicaTest` and `LostDisksTest`, and the long tests `LossAndRestartIT` and `ForgetfulVoterIT`.

## The problem

A restarted member [cannot tell its disk from an old copy](old-disks.md), so version 0.1 counted its vote only in a
unanimous election. If one machine did not come back from a power cut, three shards stopped, and often control too,
until an operator set `trust-disk`. A routine restart 17 s after a loss stopped two shards.

The faults to survive together are these: any one node is absent, any number restart, and at most one disk of a group
has gone back in time. The cluster may refuse if the absent node alone has an acknowledged link. It must never answer without one.

## Options

| Option | Verdict |
|---|---|
| Five copies of every shard | Two thirds more disk and traffic for every link. |
| Two more voters that store terms and indexes but no links | Ratis has no such member, and each entry would need a third sync. |
| Control vouches for a copy that reaches the acknowledged *position* | Unsafe. A deposed leader's log can be as long and hold other links. |
| Control forces a new group of one from the best copy | Safe, but every recovery copies a whole shard twice, and there is one copy meanwhile. |
| **Five members for control, and control as the witness for shards** | Chosen. Control's entries are small, and a shard's report grows by two numbers. |

## Why control is safe

A committed entry is on three disks of five. Any four voters include two of those three, and at least one of the two
remembers. That one refuses a candidate that lacks the entry. The same count rules out two leaders in one term.
`platform.raft.VoteCounter` is this rule for any size: it discounts one voter on probation, and also every voter whose log is empty.
`VoteCounterTest` checks it against every majority of up to five members.

A cluster is still founded with three members, and `controller.reconcile.ReplicaReconciler` adds two. So new and upgraded clusters take the
same path, and every test with five nodes covers it. If a member stays away and no node can take its place, control
shrinks, because three of four can start again. A cluster of four nodes keeps three members: four would stop in an even split.

## Why a shard is safe

A link is acknowledged only after control has committed the shard's position. Each report now names a committed entry
of the leader's own term that covers the position, and control stores both in one round. That entry is the *floor*.

When one member is down and the others cannot elect, `controller.reconcile.ShardQuorumRecovery` begins a new *epoch*. Epoch n owns the Raft
terms from n × 10⁹ on. Each copy closes its log, and opens it again in the new epoch once its node has the plan.

1. **Nothing is acknowledged beyond the floor.** The round that begins the epoch also fixes the floor. From then on control
   ignores reports from older epochs, and gives their senders no watermarks.
2. **Every leader of the epoch has the floor.** Members vote only for a candidate whose last entry is at or after it. The floor was
   committed in its own term, so by Raft's leader completeness such a log contains it. Heartbeats only decide when to try.
3. **Within the epoch, Raft's assumptions hold.** Members ignore terms of other epochs, so forgotten votes do not matter. Control names the *processes*
   that were up before the epoch existed. They cannot have forgotten anything of it, so they vote freely, but only the first
   time that they open the log. Every other start is on probation as before.
4. **No copy keeps what the others lost.** If a disk really was old, entries that Raft had committed beyond the floor may be gone.
   Opening the log again takes the machine back to its snapshot, and Raft cuts the rest off. A snapshot beyond the floor
   is neither read nor extended until the leader confirms that it has that entry. If it cannot, the copy is set aside and fetched again (`platform.raft.SnapshotEpochGuard`).
5. **No reader sees them.** The absent member may be alive, with other links at positions that the new epoch has given out again. So every read
   names an epoch or a version of the plan, and a copy that has not reached it refuses.

Changes of members are entries too, and can be lost beyond the floor. An epoch therefore begins only while at most one copy is moving. At most
three processes are then vouched for, and two lists of members cannot each find two voters among them.

A node that was lost during a move used to break that bound: its replacement became a fifth holder, and a restart then waited for the lost node. So
`controller.reconcile.ReplicaReconciler` now ends the first move before it begins the next. If the lost node is an old member, the move can finish without it, and the
replica that moved away is dropped once both other target nodes report the new members.

If the lost node is the new replica, and is not yet a member, the fifth holder remains. We first cancelled such a move, and 1,500 seeds passed. A varied simulation then
showed the flaw: the leader made the node a member just after the cancellation, and after a power cut the shard needed a vote from a node that had deleted its replica.

## When more than one disk has gone back

Two lost disks may lose a link, but the cluster must then refuse. At first only a new epoch enforced the floor. So three restarted members, one
with an empty disk and one with an old one, elected the third. If that was a deposed leader, its uncommitted links took the acknowledged positions.

| Option | Verdict |
|---|---|
| Count an empty voter only in a new epoch | Two *old* disks elect the same deposed leader, and nothing marks them. |
| Begin an epoch after every power cut | Safe, but every log is opened twice when the nodes are busiest. |
| Control checks a new leader's first report | Too late: the ring may already have read that leader's links. |
| **A member reads the floor from control whenever it opens its log** | Chosen. It costs one read, and a shard acknowledges nothing without control anyway. |

Until the answer has come, the member neither votes nor follows. Then it votes only for a log that reaches the floor, and follows no leader of
an earlier term (`platform.raft.FloorCheck`). Every majority that committed the floor has a member other than the candidate, and that member
either remembers the entry or has read the floor. A candidate holds its own log to its floor too, because with `trust-disk` it needs
only one other vote, from a member that may have read the floor long ago. After a power cut, the shards' elections come after control's. The times below were measured before this rule.

Control has no witness, so `VoteCounter` refuses even a unanimous vote if a majority of the logs is empty. Founders are exempt while no node knows of a cluster.
`LostDisksTest` plays these cases with real members, and five of its tests fail under the earlier rules. The simulation loses only one disk at a time, so it checks only that the rules stop nothing.

## A replica that was discarded for no reason

Seed 595 left a shard without some of its links. A new replica had received a snapshot, but not yet the links, and won the next epoch.
The two complete replicas had snapshots from an older epoch than the floor's. The leader's trimmed log could not confirm them, so both set
themselves aside, and nobody was left to fill the leader's gap. `ae0dc20` has the failure.

A replica now consults its own log first. An entry from the leader that committed the floor proves that the snapshot before it is part of the history.
That removes the common case, in which two epochs follow each other between two snapshots.

A narrower case remained: a snapshot just beyond the floor, and a leader that has trimmed that entry and has not yet fetched its links.
`RecoveryEpochTest` reproduces it with three real members. A replica whose snapshot really has diverged can also be the only one with the links before that point.

| Option | Verdict |
|---|---|
| Keep a discarded replica's links up to the acknowledged position | This was our plan, and it does not cure the case. The leader's snapshot lies beyond the floor too, so its gap reaches beyond that position, and the ring would stop there. |
| A replica with a gap may not lead | It may have the longest log, and then Raft elects nobody else. |
| Snapshots hold only acknowledged entries | That removes the problem, but not from folders that exist, and a purge could no longer erase the log at once. |
| **The leader names the oldest entry that it can compare** | Chosen. If the replica's own log has that entry, its snapshot precedes it, and nothing is discarded. |
| **A replica fills its gaps from `aside/`, as far as the terms agree** | Chosen too. It needs nothing from the controller, and also serves after a damaged log. |

Both are needed, because the links after a replica's snapshot are only in its log. For the second, each store and each snapshot lists the position at which
every term began to add links (`shard.store.TermHistory`), as Kafka's leader epoch cache does. One leader wrote all links of a term, so two stores agree up to the
earlier end of the last term that they share. When no other replica can fill a gap, `shard.ReplicaMaintenance` reads `aside/` up to that point and
applies all cuts again. The leader then fetches the links as usual. `DiscardedReplicaTest` checks what comes back, and what must not.

### Entries that a snapshot replaces

A review of that change found an older way to lose links with one lost disk. A member that restarts does not know which of its entries were committed, so it applies
none until a leader says so. If the leader has trimmed them, it sends a snapshot, and Raft drops the entries. That is safe when a snapshot holds the data, and ours holds no links.
If the leader still had a gap there and the third disk was lost, those entries were the last copy. `RecoveryEpochTest` reproduces it with three real members.

| Option | Verdict |
|---|---|
| Store the commit index | It doubles the syncs, and still lags behind the last acknowledged entry. |
| Apply the entries as far as the leader's snapshot confirms their terms | The state machine would run ahead of Ratis, and a member whose snapshot has diverged has no such snapshot. |
| **Replay the entries into a second store, and set that aside** | Chosen (`shard.state.ShardStateMachine`, `salvage`). The term history decides later which of those links count. |

It costs one replay of the log since the member's last snapshot, about 16 MiB at most, and a second deduplication table meanwhile. We have not timed it.

In the simulation another replica nearly always has the links. So we once made replicas try `aside/` first: 600 seeds then restored links 274 times, and every answer was right.

## Would a mistake be noticed?

The simulation's logs now have their own entries on each disk, and elect by the product's `VoteCounter` and `RecoveryEpoch`. A new fault lets a leader commit
with one follower, rolls that follower back, and keeps the leader away. Each of these bugs was planted by itself.

| Bug | Seeds that failed |
|---|---|
| Two restarted members of three may elect | 77 of 400 |
| No epoch ever begins | 40 of 400 |
| The floor is empty | 7 of 400 |
| Control does not fence the old leader | 2 of 600 |
| Every snapshot is kept | 1 of 600 |
| A fresh read is answered without a majority | 10 of 400 |

**The fence and the snapshot went unnoticed in the first 400 seeds.** The fence matters only between the start of an epoch and its first report, so
the fault now often reconnects the old leader at that moment. A wrong snapshot was seldom read afterwards, so the logs now check it when a member follows.
The simulation stands in for Ratis; `RecoveryEpochTest` plays the same story with three real members.

## On separate machines

Each run had eight virtual machines of one core, whose speeds differ up to twofold, 120,000 links a second and 60 analysts. Power failed on all,
unsynced writes were lost, and one machine stayed off. `replace-after` was 30 s. Times run from the start of the nodes to the first fresh answer.

| Cluster | Client | Seconds, on three sets of machines | Answers checked | Wrong |
|---|---|---|--:|--:|
| New | `bin/bench` with TLS, 2,100 connections and orders | 28; 51; 19 | 102,837 | 0 |
| Upgraded from 0.1 by a power cut, 45 s earlier | The referee's `Desk` | at most 40; 24; 32 | 45,038 | 0 |

Every run healed with no operator, and began to replace the lost copies on time. The first three had three copies of everything within 75 s of the start.
**Half of the runs missed the target of 30 s.** The epochs began within 2 s of control's last election in each that we looked at. The rest is
[a cold start under load](failure-detection.md#after-a-power-cut), whose options the sets also varied.

A third series is void as a check. It ran `bin/bench` across the upgrade, whose oracle rejects each answer of 0.1 for lacking a new field. Those clusters healed too, in 25, 38 and 28 s.

## Wrong guesses

- That fencing and a floor were enough. The absent member has *applied* what the others lost, and may have it in a snapshot or serve it to the ring.
- That control should pick the best log and have the others compare themselves with it. Its knowledge comes from heartbeats, which can be so old that
  every copy would find itself ahead and discard itself. A copy is now given up only on the word of a leader.
- That a voter with an empty log could be the one that has forgotten. A lost machine that came back with a new disk then
  completed a quorum which its absence would have denied, and one old disk beside it lost an entry of control. A review found this.
- That a log may be dropped because Raft would replace it anyway. Raft assumes that a snapshot holds the data.
- That a member without a leader says so. Ratis never times out a new member that is still catching up, so a restart during
  the replacement of a lost copy kept the epoch from beginning. The simulation's logs do not behave so; `RecoveryEpochTest` has the case.
- That Ratis refuses the votes of empty logs. It does so only if the candidate knows of a commit, which after a restart takes a snapshot. So a young control
  elected with two empty disks of three, while an older one of two members never recovered from one empty disk.

## Limits

- Two old snapshots of volumes among control's five ([copied folders are recognized](bugs/two-old-disks-turn-the-controller-back.md)), while a third member is absent, can elect a leader that lacks entries. That is one fault more than is promised.
- After a power cut, control waits for all five members if one of them has an empty disk.
- Control elects unanimously when a majority of its disks has gone back, unless all of those are empty or known to be copies. It can then lose entries, and the floors with them.
- A shard with two holders away waits for one of them. A lost new replica alone [no longer stops it](bugs/one-kill-in-a-move-stops-a-shard.md).
- After an upgrade, all members of control and of each shard must start once, so that control can grow and learn the floors.
- A copy that returns after two epochs is fetched again if the leader has trimmed all of that copy's log, though it may have been sound.
- Links in `aside/` are restored only if the store shares one of the shard's last 100,000 terms that added links. Those that version 0.1 stored need no term, until the shard has had 1,000.
