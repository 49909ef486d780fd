# Journal

Each file records one decision: the problem, the options and their numbers, what failed, and the wrong guesses.
A hash beside a failure or a design that lost is a commit that has it, and one beside a fix is the commit that made it.
Older entries use the words of their time, which [the glossary](../docs/glossary.md#names-that-version-01-used) translates.

[The bugs](bugs/README.md) that testing found are listed apart, by subject.

**Read these five first:**

1. [Why a cluster, and why links live on disk](cluster-and-disk.md)
2. [How the forest outgrows memory](retire-or-homes.md), which measures two designs against each other
3. [Retiring stages into a directory on disk](directory.md), which builds the winner
4. [Repairing the ring](ring-repair.md)
5. [A member that comes back with an old disk](old-disks.md), and its sequel, [healing after a loss and a restart](shard-epochs.md)

The evidence is *rivals* if competing designs were measured, *before and after* if only the change was, *measured* if the
result was measured alone, *tests* if failures were reproduced, *simulated* if the figures are from the simulation, and *reasoned* otherwise.

## The forest

| Decision | Stands | Evidence |
|---|---|---|
| [Links are on three disks, and the forest is derived](cluster-and-disk.md) | Yes | Reasoned |
| [Homes, bulk builds and views share one record of names, and one interface](forest-interface.md) | Yes | Reasoned; lookups before and after |
| [A bulk build hooks names on in stars, and the hooks are its trees](bulk-build.md) | Yes | Before and after |
| [Sealed stages retire, instead of each entity having a home node](retire-or-homes.md) | In part | Rivals |
| [Names get homes, and the ring joins only sets](homes.md) | Yes | Rivals |
| [Rounds go over a grid, and a home keeps one table](homes-tuning.md) | In part | Single runs |
| [Sixty-four machines, for version 0.3](sixty-four-machines.md) | Yes | Rivals |
| [Retired stages form a directory of sorted runs](directory.md) | Yes | Before and after |
| [Lookups read less, and the ring's thread goes first](directory-speed.md) | In part | Rivals |
| [The threads that the ring waits for share one priority](busiest-node.md) | Yes | Rivals |
| [An entity is a keyed hash of its name](names.md) | Yes | Reasoned |
| [The whole ring returns to one checkpoint](ring-repair.md) | In part | Reasoned |
| [A stage has an ordered index and short journal records](scans.md) | Yes | Before and after |
| [Stages keep the addresses of new names](growths-and-pieces.md) | Yes | Measured |
| [Members and paths read many stages at once](many-stages.md) | Yes | Before and after |
| [Listings of groups read the builder as it was](shape.md) | Yes | Measured |
| [Each shard cached the entities that it had joined](sieve.md) | No | Before and after |
| [Shards shared a cache of joined entities](atlas.md) | No | Before and after |
| [A follower kept each stage loaded](standby.md) | No | Rivals |
| [A cut took effect even if the ring then filled](outrun-cut.md) | No | Tests |

## Storage and replication

| Decision | Stands | Evidence |
|---|---|---|
| [Apache Ratis replicates the logs](engine.md) | Yes | Rivals |
| [Only small chunks are packed again](segments.md) | Yes | Rivals |
| [Each replica has an index of its own links](index.md) | Yes | Rivals |
| [Paths in order use the same search from both ends](ordered-paths.md) | Yes | Reasoned |
| [Background work and timers give way to a cut](tuning-cuts.md) | Yes | Before and after |
| [Busy entities' links are counted ahead of the question](busy-entities.md) | Yes | Before and after |
| [Late links are in a side file](late-links.md) | Yes | Before and after |
| [Nodes write incremental backups](backups.md) | Yes | Before and after |
| [Background work gives way only to its own node](background-work.md) | Yes | Before and after |
| [A purge filters the index](index-purge.md) | Yes | Before and after |
| [One replica indexes, and the others copy](index-once.md) | Yes | Before and after |
| [Stored names are pinned, and unknown ones are refused](stored-names.md) | Yes | Reasoned |
| [New formats wait for a feature level](feature-levels.md) | Yes | Tests |
| [The controller logs changes, not its whole metadata](metadata-changes.md) | Yes | Before and after |
| [Every link records its sender and its time of arrival](link-provenance.md) | Yes | Before and after |
| [Finished jobs move to disk](order-history.md) | Yes | Before and after |
| [A bulk build pulls its records, and names each task by its inputs](running-builds.md) | Yes | Reasoned; tests |
| [A view is a forest of its own](views.md) | Yes | Before and after |
| [Jobs share a build, and taggings pass them](sharing-and-passing.md) | Yes | Before and after |
| [Idle producers move to disk, and only the leader reads them](producers-on-disk.md) | Yes | Before and after |
| [Each node has one ledger of disk room, and a ballast](disk-ledger.md) | Yes | Tests |
| [The scrubber asks the log what it is writing](scrub.md) | Yes | Tests |
| [A snapshot trims the entries that it has overtaken](overtaken-log.md) | Yes | Tests |
| [Old jobs are migrated once, and the replicas are compared](migration.md) | Yes | Tests |

## Failures

| Decision | Stands | Evidence |
|---|---|---|
| [A restarted member is suspect until it has caught up](old-disks.md) | Yes | Tests |
| [Every node witnesses the controller's history](witnesses.md) | Yes | Tests |
| [The controller lets two members of a shard begin a new epoch](shard-epochs.md) | Yes | Tests |
| [A late heartbeat prompts a probe](failure-detection.md) | Yes | Before and after |
| [Batches wait out a loss at their shard](after-a-loss.md) | In part | Before and after |
| [The head avoids replicas that fail slowly](sources.md) | Yes | Tests |
| [A third node relays requests round a broken connection](detours.md) | Yes | Before and after |
| [Work moves off a node that is slow but alive](slow-nodes.md) | Yes | Before and after |
| [A change states the revision that its client has read](revisions.md) | Yes | Tests |
| [Policies wait until an outside clock confirms the time](confirming-the-time.md) | Yes | Tests |

## Load

| Decision | Stands | Evidence |
|---|---|---|
| [A batch has one deadline and one queue](overload.md) | Yes | Rivals |
| [The longest waiter goes first](longest-waiter.md) | Yes | Before and after |
| [A node spreads stateless work over its cores](larger-nodes.md) | Yes | Before and after |
| [A restart is bound by CPU, so it does less](power-cut.md) | Yes | Before and after |
| [Senders share the gateway's memory](admission.md) | In part | Rivals |
| [Refusals are delayed](refusals.md) | Yes | Rivals |
| [Log entries are few and large](cost-of-a-link.md) | Yes | Before and after |
| [All gateways release small batches together](fixed-costs.md) | In part | Before and after |
| [Small batches share a message and a chunk](swarm.md) | Yes | Rivals |

## Sensors, analysts and operators

| Decision | Stands | Evidence |
|---|---|---|
| [Mappings compile to closures, and assets rename on arrival](mappings-and-assets.md) | Yes | Measured |
| [A scanner finds each record before it is parsed](formats.md) | Yes | Measured |
| [Logs are read in their less usual forms, and names of nobody join nobody](log-variants.md) | Yes | Before and after |
| [A committed table gives realms their short names, and senders state their sites](realms-and-sites.md) | Yes | Tests |
| [`send` splits files and does not parse them](sending-files.md) | Yes | Reasoned |
| [A followed file is known by the hash of all that was sent](following.md) | Yes | Tests |
| [A Kafka group begins only with `--init`](kafka-init.md) | Yes | Tests |
| [A table's layout is stated, and never guessed](tables.md) | Yes | Measured |
| [A command that did nothing useful does not succeed](false-successes.md) | Yes | Tests |
| [The Kafka consumer commits a batch before it sends it](shippers.md) | Yes | Tests |
| [Our own code evaluates CEL predicates](predicates.md) | Yes | Rivals |
| [Each cut carries the holds in force](holds.md) | Yes | Reasoned |
| [Aging spares young links](minimum-age.md) | Partly | Reasoned |
| [Aging trims the largest senders](aging-by-sender.md) | No | Before and after |
| [A dry run can be continued until it is exact](exact-counts.md) | Yes | Before and after |
| [The controller polls the forest for watched names](watches.md) | Yes | Before and after |
| [A watch without targets sees muted links](watches-see-muted-links.md) | Replaced | Tests |
| [The shards match indicators, and views are checked like cuts](indicators.md) | Yes | Tests, and two runs |
| [A confirmed cut is bound to its number and to its holds](confirmed-cuts.md) | Yes | Tests |
| [The console's canvas grows as a tree](console.md) | Yes | Before and after |
| [Owners go by name, and each node logs its own questions](roles-and-question-log.md) | Yes | Measured |
| [An alert's path is sought when it is shown](alert-paths.md) | Yes | Measured |
| [Every node has the tokens' hashes, under a lease](tokens.md) | Yes | Reasoned |
| [A sign-in becomes a session that the controller commits](sign-on.md) | Yes | Reasoned |
| [BoringSSL handles TLS](tls.md) | Yes | Rivals |
| [The Prometheus client exports the metrics](metrics.md) | Yes | Measured |
| [A node is one process](launcher.md) | Yes | Reasoned |
| [Each feature is timed through each interface](interfaces.md) | Yes | Single runs |
| [Nodes start from a trained cache](starting-warm.md) | Yes | Measured |
| [A busy core takes longer turns, and optimises late](cost-of-a-busy-core.md) | In part | Measured |
| [Shards are added empty, and a batch first asks its earlier shards](adding-shards.md) | Yes | Before and after |
| [A restore saves each page as a batch, and builds the forest afterwards](restoring.md) | Yes | Measured |
| [Membership is one list, and a backup is pages of links](growing.md) | Yes | Reasoned |

## Testing and measuring

| Decision | Stands | Evidence |
|---|---|---|
| [The oracle makes batches again from a seed](oracle.md) | Yes | Measured |
| [Fault tests use real processes and no switches](faults.md) | Yes | Reasoned |
| [A seeded simulation runs real nodes on one thread](simulation.md) | Yes | Reasoned |
| [CI fills idle cores with seeds, and runs the longest tests first](test-schedule.md) | Yes | Reasoned |
| [Outsiders read the code for bugs](reading.md) | Yes | Tests |
| [One rule spreads replicas over zones, and a stopping node counts as slow](zones.md) | Yes | Measured |
| [The benchmark times each batch and each producer](measuring.md) | Yes | Measured |
| [How the promises of version 0.3 were checked](checks-0.3.md) | Yes | Tests |
| [The check of the promises before the release of 0.3](checks-0.3-release.md) | Yes | Tests |
| [How release 0.3 was tried as a user would](release-0.3.md) | Yes | Tests |
| [Which known losses and wrong answers of 0.2.1 have ended](losses-and-wrong-answers.md) | Yes | Tests |
| [An independent checker is kept, and checked version 0.2](checks-0.2.md) | Yes | Measured |
| [The measurements of version 0.2](performance-0.2.md) | Yes | Before and after |
| [One shard of full size](full-size.md) | Yes | Measured |
| [Messages at 16, 64 and 256 nodes](many-nodes.md) | Yes | Measured |
| [At 256 and 1,000 nodes, the controller breaks first](how-far-it-scales.md) | Yes | Simulated |
| [The measurements of version 0.3](performance-0.3.md) | Yes | Before and after |
| [How far the operations guide has been followed](trying-the-guide.md) | History | Tests |
| [Seeded faults on the real Ratis](random-raft-faults.md) | Yes | Tests |
| [The checks of version 0.1](checks-0.1.md) | History | Tests |
| [The measurements of version 0.1](performance-0.1.md) | History | Before and after |

## The fixes of 0.3.1

| Decision | Stands | Evidence |
|---|---|---|
| [The fault tests get back most of what they had lost](changed-tests-0.3.1.md) | Yes | Tests |
| [How a page of the console learns that its answers are out of date](console-versions.md) | Yes | Tests |
| [What the fixes of 0.3.1 cost](cost-of-0.3.1.md) | Yes | Before and after |
| [Founding takes a file that the node deletes](founding-once.md) | Yes | Tests |
| [One rule says how far the time is trusted, and a jump is no age](jumps-are-no-age.md) | Yes | Tests |
| [The record of a purge lists its files](mixed-folders.md) | Yes | Tests |
| [A file's name exposes a folder that was overwritten](overwritten-folders.md) | Yes | Tests |
| [Records and wrappers](records-and-wrappers.md) | Yes | Tests |
| [Refusing shippers](refusing-shippers.md) | Yes | Tests |
| [A backup reads every file that it needs](verifying-backups.md) | Yes | Tests |
| [Jobs wait for the watches in views](watched-views.md) | Yes | Tests |
| [Vouching for a disk is not accepting a loss](accepting-a-loss.md) | Yes | Tests |
| [Every fix of version 0.2.1](fixes-0.2.1.md) | Yes | Tests |
| [After a flood, aging trims only its senders](floods-spare-others.md) | No | Tests |
| [What became of the leads from the tests of the forest](leads-in-the-forest.md) | Yes | Tests and reading |
| [What became of the leads about senders and sources](leads-of-senders.md) | Yes | Tests and reading |
| [What became of the leads on backups and sign-on](leads-on-backups.md) | Yes | Tests and reading |
| [What became of the suspicions about the controller](leads-on-the-controller.md) | Yes | Tests and reading |
| [A node whose disk hangs](sick-nodes.md) | Yes | Tests |
| [What became of the suspicions about storage and upgrades](storage-leads.md) | Yes | Tests and reading |
| [Three limits of the guards that stay](guards-that-stay.md) | Yes | Reading |
| [Clients witness the controller's history](clients-as-witnesses.md) | Yes | Tests and reading |
| [Nineteen places where two documents disagreed](disagreeing-documents.md) | Yes | Tests and reading |
| [Why a group waits when it cannot tell](waits-that-stay.md) | Yes | Tests and reading |
| [How the upgrade to 0.3.1 was tried](release-0.3.1.md) | Yes | Tests and reading |
| [Four losses that stay, and the attempts to end them](losses-that-stay.md) | In part | Tests and reading |

## The fixes and the groundwork of 0.4

| Decision | Stands | Evidence |
|---|---|---|
| [An admin may accept a shard's gap](accepting-a-gap.md) | Yes | Tests |
| [Aging goes by a quota, never by the disk](aging-by-quota.md) | Yes | Tests |
| [A cut never drops what somebody believes is protected](protected-links.md) | Yes | Tests |
| [A batch is acknowledged once all three replicas have it](third-replica.md) | Yes | Tests |
| [`trust-disk` vouches for one start, and not for a copy](vouching-once.md) | Yes | Tests |
| [A cluster of one does not grow](no-growth-from-one.md) | Yes | Tests |
| [A cluster knows that it is no copy only while a process keeps running](backup-lineage.md) | Yes | Tests |
| [Reviewing what earlier releases left](upgrade-review.md) | Yes | Tests |
| [A watched view has a reserve](watched-views-reserve.md) | Yes | Before and after |
| [Asking a sender for the missing fact](missing-facts.md) | Yes | Tests |
| [Times and names that senders mean](times-and-names.md) | Yes | Tests |
| [Two domains with one short name](domain-sids.md) | Yes | Tests |
| [A watch follows its names](renamings.md) | Yes | Tests |
| [Patterns in a watch with targets](patterns-with-targets.md) | Yes | Reasoned |
| [Alerts in files](alerts-in-files.md) | Yes | Tests |
| [A session lasts only while its provider confirms it](confirmed-sessions.md) | Yes | Tests |
| [One state machine for a job's taking effect](job-switch.md) | Yes | Tests |
| [Rounds have a planner, and generations have named states](rounds-and-generations.md) | Yes | Tests |
| [A drill proves that its last cut read every link](guarded-fault-tests.md) | Yes | Tests |
| [The controller and the metadata have a part for each subject](metadata-parts.md) | Yes | Tests |
| [Second readings of the tests that changed](changed-tests-0.4.md) | Yes | Reading |
| [What independent tests tried on these fixes](checks-0.4.md) | Yes | Tests |
| [The promises of 0.4, checked by somebody else](promises-checked-0.4.md) | Yes | Tests |

## The speed of 0.4

| Decision | Stands | Evidence |
|---|---|---|
| [The hard day, on 64 machines](the-hard-day.md) | Yes | Measured |
| [Where the time goes on 64 machines](where-the-time-goes.md) | Yes | Measured |
| [Version 0.4 against 0.3.1, on one machine](performance-0.4.md) | Yes | Before and after |
| [Nodes get the metadata as changes, and store it off the main loop](metadata-as-changes.md) | Yes | Simulated; no gain in waiting on real nodes |
| [An era's end is spread out, and nobody waits for the news of it](era-ends.md) | Yes | Simulated; no gain in waiting on real nodes |
| [A large cluster reserves the controller's five members](reserved-nodes.md) | Yes | Simulated |
| [Rows gather their reports, and watermarks come every 40 ms](gatherers.md) | Yes | Simulated, and single runs |
| [A node whose core is full sheds work, and gets it back when it has idle time](busy-nodes.md) | Yes | Simulated; no gain on 64 machines |
| [A small round goes through hubs](hubs.md) | Yes | Rivals, simulated, and in turns on 64 machines |
| [A home holds a question's lookup until the round has ended](held-lookups.md) | Yes | Simulated |
| [The homes sum a round's growths by set](summed-growths.md) | Yes | Simulated |
| [Rows gather the questions of a crowded head](gathered-questions.md) | In part | Simulated |
| [A cut beside a scan](cuts-beside-a-scan.md) | Yes | Single runs |
| [What jobs cost in 0.4](jobs-0.4.md) | Yes | Alternating runs, at a 24th of the full size |
| [Reading ahead in a shuffle](reading-ahead-in-a-shuffle.md) | Yes | Before and after, in a model |
| [Leaving a lost node everywhere at once](leaving-a-silent-node.md) | Yes | Before and after |
| [What a new ring epoch costs](replay-length.md) | Yes | Measured |
| [A node whose line carries only pings](choked-lines.md) | Yes | Tests |
| [One beat for all batches, and a grid for the small ones](one-beat.md) | Yes | Rivals |
| [A thread that others wait for runs as soon as it wakes](waking-at-once.md) | Yes | Rivals |
| [A line that is like the one before is read without its keys](lines-that-are-alike.md) | Yes | Before and after |
| [Reading a log's JSON as bytes](logs-as-bytes.md) | Yes | Rivals |
| [A cheaper index, still sorted by name](index-speed.md) | Yes | Rivals |
| [The index is bound to its links](index-binding.md) | Yes | Tests |
| [A budget for the search of a shorter chain](path-budget.md) | Yes | Measured; no clear gain |
| [Homes cache the records that they read, and every replica still merges](names-at-homes.md) | Yes | Rivals, in a model |
| [Reading only what a predicate can match](pushdown.md) | Yes | Before and after |
| [A cut that drops nothing builds nothing](empty-cuts.md) | Yes | Before and after |
| [A round can be done again](redoing-rounds.md) | Yes | Before and after, and planted faults |
| [A second replica gets every bind, so a home moves between two rounds](standby-homes.md) | Yes | Before and after |
| [Another node takes over a stage or the head](taking-over-the-ring.md) | Yes | Before and after |
| [The slowest batch after a machine's loss](slowest-batch-after-a-loss.md) | Yes | Before and after, in single runs |
| [The stops of a letter](stops-of-a-letter.md) | Yes | Rivals, in turns on 64 machines |
| [The slowest rounds](slowest-rounds.md) | Yes | Rivals, in turns on 64 machines |
| [Profiles of whole nodes](profiles-of-whole-nodes.md) | Yes | Before and after |
| [The compiler's queue, and two waits for memory](compiler-and-caches.md) | Yes | Rivals, side by side |
| [The table of pairs is part of a base, and a job forgets what is within its reach](table-of-pairs.md) | Yes, behind a setting | Alternating runs, at a fourteenth of the full size |
| [Solving the groups over the anchors](solving-over-anchors.md) | Yes, behind a setting | Before and after |

## The feed of 0.4

| Decision | Stands | Evidence |
|---|---|---|
| [Watches on groups poll, and keep a mark in each](watches-on-groups.md) | Yes | Tests, and single runs |
| [Since when, and how a group grew](when-and-history.md) | Yes | Tests, and single runs |
| [The controller pulls the changes to groups from the builder's notes](changes.md) | Yes | Tests; cost before and after |
| [An export is a build without a generation](exports.md) | Yes | Tests, and single runs |

## The fixes of 0.4.1

| Decision | Stands | Evidence |
|---|---|---|
| [Forests that cannot be trusted are built again](forests-that-cannot-be-trusted.md) | Yes | Tests |
| [Aiming the simulation at undone rounds](aiming-at-undone-rounds.md) | Yes | Simulated |
| [Each node has a window of questions at each head](question-windows.md) | Yes | Simulated; before and after on one machine |
| [A ring earns its optional moves](move-budget.md) | Yes | Reasoned |
| [Eras before bulk work](eras-before-bulk.md) | Yes | Before and after |
| [A hold keeps what came after a change of names](holds-in-doubt.md) | Yes | Tests |
| [A long watch matches sites as links are read](watches-at-many-sites.md) | Yes | Tests |
| [Sharing the disks' last room among tokens](last-room.md) | Yes | Tests |
| [A record has no link only if there is proof](proof-of-no-link.md) | Yes | Tests |
| [Records that their bytes do not settle](ambiguous-records.md) | Yes | Reasoned |
| [The independent tests for 0.4.1, and what its fixes cost](checks-0.4.1.md) | Yes | Tests; before and after |
