# How release 0.3 was tried as a user would

- **Decision:** Before a release, someone installs it, follows its documents, upgrades folders that the earlier releases really wrote, and runs the scripts of earlier bugs.
- **Stands:** Yes, for the commits below.
- **Evidence:** Tests, in the runs below.
- **Repeat:** Follow [the README](../README.md) and [the guide to upgrading](../docs/upgrading.md). The scripts of these runs are not in the repository.

## The problem

Owners, the expiry of tokens and backups by the nodes were the last features of 0.3, and no old folder had been opened since they were added.
The runs had ten cores of a machine whose load was 20 to 220 on 32 cores, so they say nothing about speed.

## Folders and backups of earlier releases

The old release ran three nodes with 80,000 links, three tokens, a tagging, a mute, a cut and two policies. From 0.2.0 on it also had a hold and two watches with alerts. It then made a backup.
In the first three runs, all nodes were killed while a second cut ran, and 0.3 started on their folders.

The links, their tags and the numbers of entities and groups were compared with a model, and the settings with the old release's replies.
The upgraded nodes then wrote a backup to a shared folder. It was restored into one node with its tokens, and compared link by link. The first three runs also restored the old release's backup.

| Written by | Opened by | Result |
|---|---|---|
| 0.2.1 | `e84d4e20` | **Failed: the watches had no owner.** The cut finished, and all else matched. |
| 0.2.0 | `e84d4e20` | **Failed** in the same way. |
| 0.1 | `e84d4e20` | Held. |
| 0.2.1, after an orderly stop | `11da9456` | Held, with the owners. |

An earlier watch should belong to the token that last set it. The code expected a missing owner to be null, but the codec reads a missing string as an empty one.
`11da9456` fixes that, and `EarlierWatchOwnerTest` covers both the log and a snapshot.

A restored hold or watch shows the time of the restore as the time at which it was set.

## The clients of 0.2.1

They ran against `e84d4e20` twice. The cluster had a view both times. The second time it also had a hunter's token with an expiry, that hunter's watch in the view,
a watch whose owner is a mail address, and a backup policy. Nobody really signed in.

| Client | Calls | First time | Second time |
|---|--:|---|---|
| Python | 33 | All worked. | All worked. |
| Java | 19 | All worked. | **The lists of tokens and policies failed.** |
| The command | 28 | All worked. | **All seven `token` and `policy` commands failed.** |

One more command was mistyped, and is not counted. These runs checked that each call succeeds, and not what it answers.
The failures come from the role `hunter` and the kind `backup`, which the old Java types lack.

**The old command's backup succeeds, but leaves out what 0.3 added.** It had no view, and the watch in the view had become a watch of the whole graph.
The changelog warns of the first finding, and that command is now refused a backup.

## Installing, and following the documents

| What | Commit | Result |
|---|---|---|
| `bin/ringstream demo` in a fresh clone | `07243864` | Healthy after twelve minutes. It had the README's alert, its path of four links, and five members in the view's group. The console was not opened. |
| The README's commands, with another folder and other ports | `e84d4e20` | All did what the README says. |
| The archive, unpacked elsewhere | `e84d4e20` | It ran the first three upgrades, and the nodes of the rows below. |
| `pip install "git+file://…#subdirectory=clients/python"` | `e84d4e20` | It installed 0.3.0, which then listed links and members. |
| The Windows events of APT29, sent with no option | `e84d4e20` | Logons lead from SCRANTON through pbeesly to NASHUA. No built-in account is an entity. |
| The same with Zeek's log and a list of four machines | `e84d4e20` | Each of the four is one entity. |
| All sample logs, with the view of [the guide](../docs/views.md) | `e84d4e20` | Its six groups equal a model's. One has 13 members, with SCRANTON, NASHUA and pbeesly, and no machine of the competition. |
| A backup and a backup policy to SeaweedFS, and a restore | `e84d4e20` | The count of 58,524 links matched. The view and the watches came back, the watches with their owners. |
| 18 awkward input files | `e84d4e20` | All passed. |

## The scripts of earlier bugs

Of 155 scripts, 148 ran on `07243864` and seven on `e84d4e20`. As written, 144 passed, one reported its bug, and ten gave no verdict. Those eleven then passed on `e84d4e20`, as follows.

| Scripts | First result | Cause | Change for the second run |
|---|---|---|---|
| Seven about Kafka | One bug, and six without a verdict, of which one was stopped by hand | A new group needs `--init`, and CSV needs `--columns`. | Both were added. |
| A CSV row amid a file | No verdict | The file has no header. | `--columns` was added. |
| Aging with the leader's clock ahead | No verdict | The policy states no retention. | It states the earlier default of seven days. |
| A cut behind a cancelled tagging | No verdict | The tagging no longer waits for earlier cuts, so it was done too soon. | A mute that reads tags makes it wait. |
| Clients that forget watermarks | No verdict | In its set-up, a single batch of 2.5 million links was refused for 90 s, at the end with 503. The busy machine is the likely cause, but that was not shown. | None |

Three other scripts had passed without reaching their trigger, because the command lacked `--init` or `--columns`. They also passed with those options.
The script of a backdated flood had passed because its policy waited for the time to be confirmed. On `11da9456` it did so again, since we confirmed the time before its clock jumped.
With the time confirmed afterwards, aging deleted nothing and named its retention as the reason. The script of aging after a cut flood also passed again on that commit.

## Next

Give `Ringstream-Backup-Format` a new value, so that a cluster with views or mappings can refuse a backup to the command of 0.2.1.

## The hour of faults

`bin/soak` ran twice, with five nodes and 15,000 links a second, on a machine that other tests kept busy. Both runs kept every promise, and no resource crept.

| Commit | Seed | Minutes | Faults | Cuts | Exchanges judged |
|---|--:|--:|--:|--:|--:|
| `0b644e34` | 1 | 40 | 196 | 36 | 173,959 |
| `691da7e2` | 2 | 60 | 312 | 54 | 264,258 |

The fixes that came later concern the owners of old watches, a restored hold's id, an alert's address, the backup's header and the Python library. The hour was not repeated after them.

## What the test suites found before the release

| Failure | Cause | Fix |
|---|---|---|
| `OpenApiTest`, `MonitoringFilesTest`, `IndicatorsIT` | Owners and the question log had not yet reached the documents and one expectation. | They were added. |
| `ViewCommandsIT` | The test read the clock for each link. A millisecond between two of them rightly ended a path in order of time. | It reads the clock once. |
| `ImportsTest` | An alert's address used `java.net`. | It uses Guava's escaper. |
| The checker | It took a posted alert with a path for another alert than the listed one. | It leaves out that evidence, as it does the link. Nothing independent judges those paths yet. |
| `PythonClientIT` | The library did not know the replies of backups and restores, so none of those calls worked. | It knows them. Both were also tried by hand. |
| Found by hand | The command of 0.2.1 made backups that silently lacked views, mappings, assets and realms. | The backup's format is now 3, so that command is refused. |
| Five tests of backups, restores and the console | That run had too few ports. | None |
| `BackupUnderLoadIT` | At a load of 260, the cut won all ten races with the backup, so the test never reached its case. | None. At a load of 45, nine backups of ten ended in time. Its costlier predicates no longer slow a cut, and neither did regular expressions, so it needs another way to hold one back. |

The first workload of `ViewsIT` passed once more, in 413 s at a load of about 140.
