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
| Five loaded nodes with a view and two watches. Each is killed and changes its release during a cut of its own, and one goes back once. The upgrade is finalized during a further cut, and all nodes are then killed. | Every answer and alert was right, in 160 s. |
| Folders after a crash with a lagging node and jobs under way, and a backup through the command | The same answers as 0.3.0 gave. |
| Folders with a view, a mapping, assets, a realm, a hunter's watch and added shards, before and after finalizing | The same answers. |
| Two backups in a store, with a cut between them | Both restore. A realm that was `claimed` comes back as `set`. |

The recorder fills each folder's ballast with zeros, since its random bytes took 3 MB of each archive.
