# Tests that changed for 0.4

- **Decision:** someone other than its author read each fault test and checker that changed, and said whether it is as strict.
- **Stands:** yes.
- **Evidence:** reading.
- **Repeat it:** `git diff e6416afd -- '*IT.java' '*/Drill.java' checker`.

## Weaker, and left so

| Test | What it lost |
|---|---|
| `PoliciesIT`, the new case of a refused flood | Its first form failed, and its filling was then paced. That hid [a real bug](bugs/fast-flood-stops-steady-senders.md), which now has a marked unit test. The paced case tests only a slow flood. |
| The simulation | It accepts a cut that failed for a missing tag without checking that it would have dropped a tagged link. |
| The simulation's deadline for an answer | [Beyond 500 full pages](bugs/simulation-gives-a-long-listing-one-deadline.md), each page adds 0.18 s. A second reader agreed that the old check was wrong. |
| `DeletionIT.aDamagedSegmentOfAClusterThatHasGrown…` | It begins with two nodes, since a cluster of one no longer grows. Its bug needed that growth. |
| Four marked tests of what earlier releases left | They became `ReplicaReviewTest` and `ClusterReviewTest`. Two now ask for a report where they asked for a repair, and that of a mixed folder no longer checks the index. |
| `SignInTest`, `AuditServiceTest`, one case each | They ask for what is now promised, which is less than their marked forms asked: an hour passes, and the entry is read after a crash. |
| `LostPlaceTest`, `MissedFilesTest` | They no longer cover a frozen command beside a stranger's file, since it now asks. |
| `BodyFormatFuzzer`, `RsyslogIT` | The first no longer tries flow rows without stated columns. The second runs the withdrawn pattern, so the guide's own has no test. |
| `SlowRingIT`, `RetiringIT` | Both are stricter than in 0.3.1, and [still short of 0.2.1](guarded-fault-tests.md) in places. |

## Weaker, and restored

- `FirstGrowthIT` had lost the guard's wait on real processes. `GrownFromOneIT` has it, on folders that 0.3.1 grew.
- `BackupUpdaterTest` had lost a case, and the product its warning. `LookAlikeEntitiesTest` asserted only one end of a link. `SitesAndRealmsIT` had lost a warning, which `StatusBuilderTest` now has.
- The checker accepted a cut that failed for a missing tag without asking whether it would have dropped a tagged link. It also accepted 409 "the upgrade is finalized", and 404 for known tags, in runs without an upgrade.
- `GroupWatchJudge` let an entry `watches.passed` excuse every watch, however often. Now the entry must name the watch, and a range of seeds with 200 switches fails if over a fortieth pass one.
  The first limit was a tenth. A planted controller that never waited stayed under it, with 13 of 206, since most watches have been checked anyway. Sound code passed 2 of 2,245.

## As strict

`StoreBackupIT`, `RevisionsIT`, `RestoreIT`, `StoreRestoreIT`, `WatchesIT`, `SensorTokensIT`, `JobQueueIT`, `SilentMissesIT`, `SyslogNgIT`, `RepairIT`, `OlderDisksIT`, `DifferingReplicasUpgradeIT`, `GrowingIT`, `InitIT`, `LocalCommandIT`, `BuildStepsIT`,
the four older cases of aging in `PoliciesIT`, `TwoFaultsTest`, `LostDisksTest`, the harness's oracle and recorder, and the simulation's oracle for watches. `Drill` is stricter. The tests of feature level 1 went with it.

So are `ConsoleListsIT`, `ConsoleCanvasIT`, `CommandsIT`, `SignOnIT`, `OracleTest` and `UpgradeTrial`.

## The scripts that first showed older bugs

Some of them need another set-up now. These tests keep their checks. [The second check](promises-checked-0.4.md#the-scripts-of-older-bugs) ran all the scripts.

| Scripts | What they need | Kept by |
|---|---|---|
| All that set aging's `threshold` or `keep` | `max_links`. All twelve pass as copies with a quota, one without reaching its trigger. | `PolicyRunnerTest`, `AgingPlannerTest`, `PolicyUpdaterTest`, `PoliciesIT` |
| Those that replace or remove a subject with a bare request | `If-Match` | `RevisionsIT` |
| Those that make a second sensor token, or send tags with one | A site, or `token limit --tag` | `SitesAndRealmsIT`, `SensorTokensIT` |
| Those whose cut spares a tag that no link has | `PUT /v1/known-tags` | `EvidenceIT` |
| `lines-of-one-agent-event-are-read-as-one-record` | `columns=default` | `AgentEventsTest` |
| `syslog-ng-loses-records-at-a-rotation` | The recipe that the guide has withdrawn | `SyslogNgIT` |
| `libraries-skip-dropped-alerts-in-silence` | Over a million alerts, since long ones are no longer dropped sooner | `RingstreamTest.aReaderOfAlertsIsToldOfAGap…`, and the Python client's test of `MissedAlerts` |
| `cut-goes-on-after-its-tagging-hit-the-tag-limit` | A slower tagging | `TaggingFailuresTest`, `RestoreIT.noCutDropsWhatAFailedTaggingWasToSpare` |
| Two that set a bare `trust-disk` | Its code | `RepairIT`, `TrustedDiskTest` |
| `adding-the-tokens-to-a-trial-restore-turns-the-real-webhooks-on` | A backup of 0.3.1, since newer ones have no webhook | No test was identified |

## Changes that came with the work on speed

These are the changes since `96f4163b`, read by someone who made none of them.

| Test | Verdict |
|---|---|
| `EarlyElectionTest.aMemberThatAloneCannotReachItsLeaderBeginsNoTerm` | **Weaker than its first form.** It passes if any of three tries keeps the term, so it would miss a fault that shows only at times. It should try again only if the third member has lost the leader too. |
| The simulation, and `bin/bench --orders` | **Weaker without having changed.** A cut that matches nothing no longer builds. So the cut during a node's or a zone's loss, and the benchmark's last cut, may read no shard. How often that happens was not counted. |
| `AcceptedGapIT` | Its waiting cut matches nothing, so it may now end without a build. |
| `Drill`, the checker's last cut | As strict. The first still demands a cut that drops links and a build that read every shard. The second adds a cut of `false`, which always builds. |
| `CutIT`, `EvidenceIT`, `FollowedNamesIT`, `WatchingIT`, `SickNodeIT`, `SlowNodeIT`, `ThirdReplicaTest`, `SimulationTest`, `.ci/run` | Stricter: they only gained cases, assertions or seeds. The large seeds end at 32000012, and [32000023 fails](reserved-nodes.md#one-seed-runs-out-of-time). |
| `Storm`, `Shape`, `World`, `Host`, `Life`, `LogGroup`, `LogMember`, `Network`, `Port` | As strict. New faults are drawn only for the large seeds, and no deadline or oracle changed. |
| `ManyNodes`, `Traffic` | They measure. Every answer is still checked, and the cut is left out only on request. |
| `LostPacketsTest`, `PolicyRunnerTest`, `HealthWatchdogTest`, `ShardLeaderTest` | As strict or stricter. Two known bugs became plain assertions, and two cases follow the new rules for a crawling disk and a marked replica. |
| `RingReconcilerTest` | It lost the known bug of a node with little bandwidth, which `SlowNodeIT` now tests on real processes. |

`EarlyElectionTest` no longer has three tries. Its one try measures the leader's longest pause towards the third member, and is skipped if the machine made that 400 ms or more. It passed 25 of 25 times on a full machine, with none skipped. [The first check](promises-checked-0.4.md#changed-tests) read that version.

## After the takeovers

Three tests had waited for a replay, which [a takeover](taking-over-the-ring.md) now spares the ring. Another failed for a fault in the product.

| Test | What happened | Change |
|---|---|---|
| `BadNetworkIT.theRingFindsAWayRoundOneBrokenLink` | Six broken links caused six takeovers, and never the new ring epoch that it counted. | It counts either. |
| `ForestDurabilityIT.anEraThatTakesLongToReplayIsNotThrownAway` | Another node took the dead builder's stage, and answered. | It kills the head too, and so needs five nodes. It requires that a replay has begun before its 25 s. A reviewer found it weaker in one way: a shard that the two nodes share is enough to explain the refusals. It also fails if the head moves while it waits. |
| `ShapeIT` | A cursor outlived the builder's loss. | The cursor must expire if the ring epoch has changed, and otherwise list exactly the right groups. No test now forces the first case for small groups. |
| `BadNetworkIT.aCutOnAVerySlowNetwork…` | A build and its copying took about 80 s over lines of 170 ms. Replies stayed short, since none came within 25 ms of the quickest. | None. Two rules that went by the quickest reply did not help, probably because that comes from the node itself. With the earlier code the build took 46 s. So only a large cluster now keeps its replies short. |
| `FreshReadIT` | A file was renamed between its listing and the reading of its time. | It takes the time from the listing. |

That test of a long replay had three races. It read the head long before the kill. It took the first node that wrote an era's file for the builder, though homes write such files too. And if the kill came 0.8 s after that node's pause, another host could write the era.
Now the stage's files hang on all nodes, and one status just before the kill names both victims. Its limits and assertions are the same. Two tries to mend the shared shard failed: a shard cannot begin a new epoch while reads of its links are held, even if only the feed's are.

`PairTableIT` failed once for [a fault in the product](bugs/a-fold-never-begins-after-an-early-checkpoint.md). It has since gained one more cut before its faults, which must drop links and be purged. No limit, fault or assertion was changed.

## The simulation's clients and settings

| Test | Change |
|---|---|
| `Analysts` | The deadline for a listing of members [counted the client's own pauses](bugs/simulation-gives-a-long-listing-one-deadline.md). After the faults, it now pauses after only its first 100 pages, as the listings of links do. The deadline, the pages and their checks are the same, and shorter listings are unchanged. The cluster has more of the 90 s for a longer one. |
| `Shape` | A quarter of the seeds keep a table of pairs, not half, since it is off by default. The seeds of small jobs keep their three quarters. |

## A race in a test of snapshots

`IncomingSnapshotTest` once ended its JVM with status 1, and the message was lost with the process. Forty-eight more runs passed. Its case of a power cut calls `makeWay` directly, and so skips the handler's wait for entries that are still being applied.
With the first append moved to just before that call, the JVM stopped at once: Ratis was still writing the first list of members. The case now waits as the handler does, and passed 15 of 15 times in that order. Its assertions are the same. That this was the first failure's cause is inferred.
A second reader found it as strict: it waits on a fact, and only in its set-up.

## The rest, read by the second checker

These had no verdict. None of them had to be restored.

| Test | Verdict |
|---|---|
| `AccessIT`, `KafkaIT`, `KnownAnswerIssuesIT` | As strict. Their sensor tokens state a site. |
| `CrashUpgradeIT`, `DeskUpgradeIT` | Stricter. They gained the folders and backups of 0.3.1, and the review must find nothing. |
| `FreshReadIT`, `ReplySizeTest`, `ProducerMaintenanceTest`, `.ci/long-tests` | As strict. |
| `ShapeIT` | Right, and narrower, as said above. A cursor that survives must list exactly the groups of a new listing. |
| `BadNetworkIT.theRingFindsAWayRoundOneBrokenLink` | It still demands progress round each broken link. It no longer forces a new ring epoch. |
| `ForestDurabilityIT`, the long replay | As strict as the form before it. The shared shard can still explain the refusals, but a replay must have begun, and no rebuild may follow. |
| `PairTableIT` | As strict. The table of the first fold now meets a cut without a fault, and the faults meet tables that cuts made. |
| `DirectoryReconcilerTest` | It has the case at 3,000 bytes that the first check missed. |
| `LargeClusterTest.gatherersThatHang…` | As strict. A least wait of 150 ms was its proof that the fault had struck. Now each leader must have reported directly, which another case shows that none does otherwise. |
| `Analysts` | Laxer for listings of over 100 pages. The old check was wrong: a cluster that answered at once would have failed it with 900 pages. |
| `Shape` | The table of pairs gets half as many of the ordinary seeds as before, and the default setting half as many again. |
| `HomePlacerTest.aLargeClusterWaitsLonger…` | It follows the product's new wait for large clusters, and still tests both sides of it to the millisecond. |
| `ChangesIT`, `RingReconcilerTest`, `RoundPlannerTest`, `QuestionLogTest` | They only gained cases in the last changes. |
| The changes that came with accepting a gap | They only follow new signatures, or add cases. |
| `NamesInLogsTest`, two cases without a SID | Narrower, since real logons have one. Their four tables were tried by hand on a real node, with and without a SID, and gave the names that the cases ask for. |

### Expected failures that changed

| What became of them | Tests |
|---|---|
| They pass, and ask for the same result. | Two cases each of `UnusualRotationsTest` and `LinkWatchEvaluatorTest`; `WatchRoomTest`; `AlertLogTest`, which also reads every alert back |
| They pass in another class. | `AccessRestoreTest`'s person whom a copy lets in, in `RevocationWriterTest`; `NamesInLogsTest`'s two domains, in `DomainIdsTest` |
| They still fail, and now only at the marked step. | `PeerTrustTest`, and the line that `copytruncate` destroys |
| The product now refuses, and a test asks for the refusal. | Flow rows without columns, in `VendorLayoutsTest`; tokens without sites, in `SitesAndRealmsIT`; a watch in a view that could leap over a match, in `WatchedViewsTest` |
| The secret is left out, where the test asked that it be hidden. | `AccessRestoreTest.aStoreShowsNoSecretOfTheSettings`. Backups are still not encrypted. |
| They went with aging by a disk's fill. | `FreedSpaceTest`, `LostRoomTest`, and two of `AgingPlannerTest`. The flood of months is now `aFloodOfAnyLengthCostsAnotherTokenNothing`. |
| They went with feature level 1. | One each of `BackupRunTest`, `SignOnUpdaterTest` and `ChangeGateTest` |
| They became tests of the review, as said above. | Two of `ReplicaMigrationTest`, and one each of `MixedFolderTest` and `MergedBatchesTest` |
| **It was deleted, though its bug is open.** | `SoleMemberGuardTest.anImageFromBeforeTheGrowthDoesNotLeadWhileItIsCutOff`. New clusters cannot have the bug. The README lists it for older ones, and `aCopyThatListsOnlyItselfLeadsIfNobodyCalls` pins what happens. |

## Changes that nobody else has read

These are from the last hours before the release: the checker's rules for the feed of changes, the tighter `GroupWatchJudge`, and the new cases of `FloodJudgeTest`.
