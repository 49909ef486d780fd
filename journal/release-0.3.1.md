# How the upgrade to 0.3.1 was tried

- **Decision:** CI opens folders and backups that 0.3.0 really wrote. The upgrade of a running cluster needs that release's programs, so it is a script to run before each release.
- **Stands:** Yes.
- **Evidence:** Tests.
- **Repeat it:** `CrashUpgradeIT`, `DeskUpgradeIT`, and `bin/try-upgrade` with a checkout of `1db0d386`.

## The problem

`RollingUpgradeIT` builds a made-up next release from today's sources. It shows that feature levels work, but no test ran today's nodes beside real ones of 0.3.0, or opened what those had stored.

## Options for a running cluster

| Option | Outcome |
|---|---|
| Keep the jars of 0.3.0 in the repository | Not chosen: with their libraries, they are far larger than all the sources. |
| Build 0.3.0 from the history in CI | Not chosen: a copy without history would have to fail, or skip the test in silence. |
| A script that takes the old launcher | Chosen. Somebody must remember to run it. |

## What was tried

| What | Result |
|---|---|
| Five loaded nodes with a view and two watches. Each is killed and changes its release during a cut of its own, and one goes back once. The upgrade is finalized during a further cut, and all nodes are then killed. | Every answer and alert was right, in 160 s. It passed again at `aee1fd30`, after the last fix. |
| Folders after a crash with a lagging node and jobs under way, and a backup through the command | The same answers as 0.3.0 gave. |
| Folders with a view, a mapping, assets, a realm, a hunter's watch and added shards, before and after finalizing | The same answers. |
| Two backups in a store, with a cut between them | Both restore. A realm that was `claimed` comes back as `set`. |

## The last check of a record

After the last fix, at `aee1fd30`, an independent test's load script and checker ran five nodes for 190 s under 20 faults, with jobs, views, watches and backups.
Those included kills, a pause, a wiped and an older disk, partitions and a jump of a clock. All 6,479 answers and 3,055 alerts were right.
On the busy machine, seven replies took over 5.5 s, and fresh answers were away for 13 s at most.

Ten such runs at `31c5c178` had checked about 35,000 answers, with no error. The checker named all of 13 planted errors. None of these runs covered aging or full disks.

## The recorded folders

The recorder fills each folder's ballast with zeros, since its random bytes took 3 MB of each archive.
