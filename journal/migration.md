# Old jobs are migrated once, and the replicas are compared

- **Decision:** At an upgrade, each replica writes the outcome of the old jobs into its links, merges with the other replicas until all agree, and marks its store. Nothing else applies those jobs again.
- **Stands:** Yes.
- **Evidence:** Tests, on folders that the old releases wrote. The other options were reasoned about, and not built.
- **Repeat it:** `bin/mvn verify -Plong -pl harness -am -Dtest='ReplicaMigrationTest,UpgradedJobsTest' -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=DifferingReplicasUpgradeIT`

## The problem

Reads, purges and repairs all assume that applying a job again changes nothing. That is false for the jobs of 0.2.0, which could lose a tag, and which used each node's own rules for time zones.
Version 0.2.1 patched one path after another, and still listed four bugs of this kind. It could not mend replicas that already differed. On the recorded folders `0.2.0-differing`,
0.2.1 lists 4 of 12 links with all nodes up, and none with node 2 down. Now it is 12 with any node down.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Refuse old folders, and go through a backup | It needs a second set of disks, loses tokens and the audit log, and keeps one replica's view of the disputed links. |
| Each replica finishes the old jobs by itself | Replicas that differ stay different. |
| One replica merges, and the others copy it | The controller must choose that replica, and choose again if it is lost before anyone has copied it. Its mark then needs a round number. |
| Send the corrections through the shard's log | Applying an entry would rewrite closed segments, on the path of ingest. |
| **Every replica merges for itself** | The outcome depends only on the link as sent, on the jobs, and on whether any replica has or lacks the link. So the order of steps and crashes does not matter, and nobody coordinates. |

A replica marks its store only after a whole pass in which the others had the same links. A replica that finds a marked one copies it, which is also how a late disk is refilled. It transfers
only the pages that differ, and deletes nothing before it has the replacement. Only positions before the last old job's scope are compared, since no job has touched the others.

The mark counts by its existence, so a flipped bit cannot repeat a job, as one in the file `purged` did. It lists the segments' serials only to expose a copy that was made during the migration.

The report could have gone to the node's log, where a later cut could not erase its names. A tag on each disputed link would change what predicates select. So it is a folder in the replica, which purges clean.

A rebuild that fails for lack of room would fail again if it were retried, and fill the disks each time. So the old forest is deleted instead, and questions wait.

## What it costs

Three nodes of 1 GB shared four cores of a heavily loaded machine, with 6 million links on each. A client saved batches of 1,000 links throughout. Each row is one run, and every count of links was exact afterwards.

| Folders | First save | Comparison over | Median and slowest save |
|---|--:|--:|--:|
| Of 0.2.1, with equal replicas | 9 s | 23 s | 55 ms, 0.24 s |
| Of 0.2.0, with 54,000 disputed links spread over all pages | 10 s | 102 s | 45 ms, 0.27 s |
| The same, with four kills during the migration | 10 s | 126 s | 44 ms, 1.8 s |

The first version hashed a page's packed bytes. Equal links are often packed differently, above all after a correction, and those pages were transferred and compared as objects. The digest now covers the links' fields.
The gain of that change was not measured by itself.

While the comparison runs, a listing of links can show a restored link or tag before the groups do. A node keeps all old cuts and taggings in memory meanwhile, which was not tried with a long history.

## Three smaller fixes

**A machine that is lost in the upgrade from 0.1.** An earlier entry said that the shard could not go on safely, because a deposed leader's log can be as long as the true one. That holds for a single log. But an entry that
both survivors have is on a majority. So the controller lets the longer log apply through the end of the shorter, and begins a recovery epoch if that reaches every acknowledged position.
Taking the longer log on trust was rejected: with one restored disk, the new epoch would discard the lost machine's links if it came back.

**An incomplete last entry in an old log of one member.** No reader can tell a torn write from a lost sector. A shard's log has the controller as its witness, so only the controller's log is in doubt. Its entries are
mostly small, so a crash seldom tears one, and the node now asks for `trust-disk` instead of guessing.

**Backups by old commands** were recognized by their `User-Agent`. Every caller now has to state the format.
