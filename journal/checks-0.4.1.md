# The independent tests for 0.4.1, and what its fixes cost

Each test was made on real nodes by somebody who had not written the code. All shared one busy machine, so rates were low, and no cluster had over seven nodes.

## Of version 0.4.0

| Part | What held | New bugs |
|---|---|---|
| The core | Four records of requests with TLS and three zones: 53 faults, 433,000 links and 20,400 answers | Two, with one cause: [an accepted gap kept a deposed leader's batch](bugs/a-gap-kept-a-deposed-leaders-batch.md) |
| Clients and connectors | 26,000 links through Python, `send` and `send --follow`, and 11,000 through Kafka, under kills and pauses | Five, among them [a skipped rotation](bugs/follow-skips-a-rotation-of-a-numbered-log.md) and [a held command that undid a newer change](bugs/held-command-sends-its-old-body-again.md) |
| The operator's tools | Upgrades and going back, drains, replacements, added shards, a lost zone, accepted gaps and restores, beside cuts | Five, among them [sites that a restore forgot](bugs/restore-forgets-the-sites-that-senders-stated.md) |

## Of the fixes

| Fixes | What held | Bugs that the fixes had brought, or left |
|---|---|---|
| Wrong groups, the bulk loop, the third copy | 2.04 million names were right after 45 takeovers, in the main forest and a view. Two forests that 0.4.0 had spoiled were right after the finalize. | [A hole gave up sound links](bugs/accepting-a-hole-gave-up-sound-links.md) |
| Holds, aging, exports, resting alerts | Confirmations, restores and cursors, on single nodes. Aging was only read. | [Three ways around a hold's doubt](bugs/three-ways-around-a-holds-doubt.md), and a restored watch that forgot its sites |
| Log formats, elections | Real logs of Zeek and Suricata lost nothing. No link was lost in six rounds of faults with slow syncs. | Five in the formats. [One remains in part](bugs/a-local-account-has-two-names.md). |
| Questions, memory, disks, restores | 1,800 clients got 565,000 answers through kills, pauses and cuts, and none was wrong. Gathered questions were only read. | [Two wrong refusals of tokens](bugs/honest-tokens-were-refused-for-room-that-they-never-took.md), and [a second restore](bugs/a-second-restore-after-a-cut-stopped-all-answers.md) |
| The fixes of those bugs | Holes after five kinds of damage. No alert of a watch on groups was lost in eight cuts. | A second restore from a store, and a confirmation from before a restore. Both are fixed, and those two fixes have had no independent test. |

Each of the first four tests found a bug that a fix had brought, although each fix had passed its own script and tests.

## Changed tests

Second readers found the changed tests as strict as before, except for these:

| Test | What it lost |
|---|---|
| `RoundPlannerTest`, the replay in two rounds | Its links now lie in 64 shards and not in 2. The old case takes at least six rounds, which is a cost of bounding each round. |
| `SlowFollowerTest` | It now covers only the controller's trimming of its log. `LogTrimmerTest` and `SkippedDataTest` have a shard's. |
| `GroupWatchJudge` | It demands a resting watch's alert before every cut, but allows an early one during a cut's whole run. |
| The simulation's operator | It accepts the new refusal of a tagging once any tagging has been withdrawn. |
| `WatchedViewsTest` | No test now asks for `watches.passed` beside a ring that lags. |
| `OneNameTest`, which is new | Its CEF and OCSF logons came to name Microsoft. Other vendors' CEF is expected to fail, and their OCSF is untested. |
| `AgentApisTest` | Most of its bulk requests now name Filebeat, so fewer cover an unknown sender. |

## What the fixes cost together

Version 0.4.0 and commit `e200992e` took turns on a machine of 32 cores, with a new seed each time. Its host was busy in the third pair of runs. No checked answer was wrong.

| | 0.4.0 | With the fixes |
|---|--:|--:|
| 40 million ordinary links on eight cold nodes, in millions a second | 1.16, 1.41, 1.67 | 1.59, 1.49, 0.85 |
| CPU for each of those links, µs | 6.9, 5.9, 5.1 | 5.4, 5.6, 9.8 |
| A scan of 900,000 links a second on 16 nodes, with a cut and a kill: p99, s | no result, 5.2, 10.8 | 2.9, 3.1, no result |
| Its longest time without a fresh answer, s | no result, 3.2, 4.2 | 2.5, 2.3, no result |
| Its cut, s | no result, 50, 69 | 60, 57, no result |

So no cost shows, but one of 10 to 20% could hide in this spread, and no gain can be claimed.
One scan of each version met the time limit of about 200 s, where the others took 158 to 198 s. Those two were not checked, and a stall is not ruled out. The later version's had the seed 441646483.
The parsing of logs was timed only on a busy machine, and [costs 5 to 25% more](proof-of-no-link.md).

## Not explained

In one rolling upgrade from 0.4.0, a node was silent for over 3 s during a cut, and the finalize was refused. Its log had no error, and the machine ran three times as many threads as it had cores. A second run passed.
