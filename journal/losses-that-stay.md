# Four losses that stay, and the attempts to end them

- **Decision:** none of the attempts below is kept. Each broke a promise, left the loss, or did not run. The first three arguments each rule out a fix for one case, under the conditions that they state. The fourth loss has no such argument.
- **Stands:** yes.
- **Evidence:** each new attempt was built, and run against the tests that are named. The arguments are reasoned. An independent review checked them by reading, and added what each leaves out. It did not repeat the attempts.
- **Repeat it:** make the change that a row describes, and run `TwoFaultsTest`, `CatchUpRoomTest`, `SoleMemberGuardTest` or `ReplicaMigrationTest`.

A fifth, [a lost sector at the end of an old log](bugs/lost-sector-with-the-last-entry-of-an-old-log.md), had an argument like these. That argument was wrong, and the bug is fixed.

## Both disks that have a link are lost

| Attempt | Outcome |
|---|---|
| Ask Ratis for `ReplicationLevel.ALL` in `EntryProposer` | Every append failed with a `NullPointerException` inside Ratis. That says nothing about the idea. |
| Reply only once every follower's match index has reached the entry | `theLastMemberServesWhatTheOtherTwoAcknowledged` passed. But with one member stopped, the append of `entriesThatTheGroupNeedsAFollowerForAreNeverRefused` had no reply after 20 s. |

**No fix exists for three nodes, if the third is cut off.** The cluster promises to acknowledge links while node C is cut off, for however long. Nothing reaches C meanwhile, so such a link is only on the disks of A and B.
If both are then lost, no disk has it. Waiting for C for a limited time changes nothing in this run.

It saves the link if C runs and only lags, at the price of waiting for the slowest disk. [That has since been built](third-replica.md). An admin can now also [accept the gap](accepting-a-gap.md).

With four nodes or more, a third copy could go to a node outside the shard before the reply. That is possible, and was not built: it needs a second kind of replica, with its own purges and recovery.

## `trust-disk` on an older disk

| Attempt | Outcome |
|---|---|
| The setting does not vouch for a log that is known to be a copy (`RatisLogFactory.start`) | `aTrustedDiskThatIsOlderLosesNothing` passed, because it copies a folder. With a snapshot that keeps its inodes, the older disk still led. And after the loss of one member, a group whose other member had been moved with its latest files elected nobody, whatever the operator vouched for. |

**For a snapshot of a volume, no fix exists that keeps the setting's purpose.** Of members A, B and C, let C stop at time T.

1. In the first run, A and B stop at T too, and A is lost. The operator starts B and C with the setting. They must go on, or one loss and one restart would end a cluster of three for good.
2. In the second run, B's volume is snapshotted at T. A and B confirm a change, as they must be able to without C. A is lost, B returns on the snapshot, and the operator starts B and C with the setting.

B and C have the same bytes, inodes and settings in both runs, and hear the same messages. So they go on in the second, without the change.
Only a node or client that saw it can tell the runs apart. [A node does](../docs/older-disks.md#what-trust-disk-changes) if it calls, and so does [a client that sends marks](../docs/older-disks.md#7-a-client-is-a-witness-too). A shipper sends none.

The argument does not cover a copied folder, which is the marked test's case. The node knows that it is a copy, though not whether it is an older one.
It could ask for `despite-loss` there, which would make the operator accept a loss even for a folder that was only moved. [It now does](vouching-once.md).

## An image of the first node from before its cluster grew

| Attempt | Outcome |
|---|---|
| A sole member whose log is a copy, and that lists only itself, waits for `trust-disk` (`SoleMemberGuard.passes`) | `anImageFromBeforeTheGrowthDoesNotLeadWhileItIsCutOff` passed, and `aCopyThatListsOnlyItselfLeadsIfNobodyCalls` failed: no cluster of one would start after its folder was moved. An image of a volume is not known as a copy, so it would still lead. |
| Every sole member whose folder is below feature level 3 waits for `trust-disk`, copy or not | This covers a volume's image, since no such image has been finalized. But `aClusterOfOneAsksNobody` and two more of `SoleMemberGuardTest` failed: no cluster of one would start after its upgrade without the operator, who must then say the same for the image. And an image of a whole machine runs its own, earlier program. Not kept. |
| Evidence that clients carry | [It exists already](clients-as-witnesses.md). On real processes, the image refused a batch with 503 if its client had a mark of the grown cluster. It acknowledged the same batch without that header, as a shipper sends it. |

Evidence in the settings cannot help if the image includes them, since it brings back its own.

**No fix exists that rests on the node's own files, and lets a cluster grow unnoticed by its senders.**

1. In the first run, a cluster of one loses power at time T, and starts again later. A shipper sends a batch. The node must acknowledge it with no operator.
2. In the second run, the machine is imaged at T, and the cluster grows. At that later time the image starts in the machine's place, while no other member reaches it. The same shipper sends the same batch.

The node's files and the request are the same in both runs. So it acknowledges in the second run too.
The request would differ only if growing made every sender take a new address or token. Every shipper would then be refused until somebody had changed it, and one that was not changed would still be served by the image.

[A cluster of one therefore no longer grows](no-growth-from-one.md).
In a cluster that has grown already, the operator can make the requests differ: once every older token has been rotated and retired, no sender has a secret that the image knows.
That is reasoned, and was not run. The cluster cannot do it by itself, since it would stop every sender.

A record outside the image could tell the runs apart, such as one in the backups' store. Not every cluster has one, and a cluster of one would need it at each start. That was not tried.

## A deposed leader's entries that 0.1 handed on

| Attempt | Outcome |
|---|---|
| The upgrade compares all links, and not only those that an old job could touch | In `aDeposedLeadersLinkThatVersion01HandedOnIsFoundOut`, all three replicas ended with the deposed leader's link, where one had it before. The merge has no way to tell which is right. |

A vote among the replicas would pass that test, but is no cure. The entries [spread when their leader refills a member](overtaken-log.md#a-deposed-leaders-entries), so two wrong copies can face one that is right.
Version 0.1 stored no terms with its links. Keeping both links, or refusing until an operator chooses, is possible and was not built. So this loss is open, and is no proven limit.
