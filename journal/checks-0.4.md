# Independent tests of the fixes for 0.4

- **Decision:** each group of fixes was tried on real processes by someone who had not written it.
- **Stands:** yes.
- **Evidence:** tests, on a machine that was overloaded throughout. The bugs that they found have files in [bugs](bugs/README.md).
- **Repeat it:** the scripts are not in the project. Each bug's file names the test that keeps its case.

Nobody but its author has tried [the SIDs of domains](domain-sids.md), or the four names that a search now verifies at once.

## Cuts and holds

On three real nodes, the active controller was killed three times just after a protecting tagging, with a misspelled cut queued. The evidence stayed each time.
On a real cluster from 0.3.1 before its finalize, a misspelled cut failed, a protecting tagging got 409, and the finalize named the time-only hold. Afterwards, aging with a misspelled exception failed and dropped nothing.
Of 16 ways to write a misspelled exception, 7 failed the cut, 4 were refused, and 5 with computed or ordered text dropped the links.

## Aging, and the upgrade from 0.3.1

- `bin/try-upgrade` from 0.3.1 passed in 617 s: five loaded nodes, each changed during a cut, one taken back, the finalize, and a kill of all. The review read about 6 million links and found nothing.
- Three nodes of 0.3.1 with an old aging policy, a `--newer-than` hold, two sensor tokens without sites, a watch, a view and a backup policy were upgraded one at a time under two senders. The finalize named the hold and both tokens. After these were stated, one node went back and returned. The finalize then passed. 7,308 of 7,308 acknowledged links were stored, each step raised its one alert, the view agreed on every node, and backups went on.
- The review did not repeat an old cut against a tag that was added later. Deleting a node's index, pairs and late-pairs, as its warning advises, left right answers.
- A quota of 10 under the restated hold dropped nothing. A misspelled `--except-tag` made aging's cuts fail and dropped nothing.
- With another program's file at 88% of one of three disks, only the token over its quota was refused. Two steady tokens, one with held links, got 247 of 247 batches through, across a kill of the active controller. The flood got through for 5 s after the election. No link went.
- After a restore without tokens, a quota cut exactly by the links' first senders and arrivals.

## Late changes, backups and access

- **If-Match.** Policies, watches with expiries and a webhook, views, mutes, holds, realms, taggings, tokens and people were set under 0.3.1 and anew after the finalize. Through other nodes, every bare repeat passed, and every bare change and removal (of tokens and people: change only) got 409. That held at level 2, at level 3, and after a start from copied folders.
- **Upgrade.** With a backup policy, three nodes went from 0.3.1 to a mix, one went back, and all went on to the finalize. No earlier backup was deleted before `backups adopt`, which is refused before the finalize. The status was silent about the pile before the finalize, which is fixed.
- **A copy.** Three nodes started from copies of the folders, at the same addresses, after the original had made another backup and revoked a token. The copy's deletion was refused. It made four backups and pruned its own, before and after `--forget`, and both of the original's backups stayed sound. A restore with tokens left out the revoked one, and kept out the person whom only the copy had let in.
- **Restarts without a pause.** Killing and restarting the three nodes in turn, without waiting for health, counted as a cold start. That is safe, and the guide now says to wait.
- **Secrets.** Neither a store nor a plain copy had a webhook's path or key. `watch webhook` kept a restored watch's names and expiries.
- **Sessions,** with a stand-in provider and one node. Sessions of 0.3.1 and of level 2 outlasted the upgrade, going back and the finalize. A missing or empty list of groups, a 401, and an error in a 200 reply ended a session within ten seconds. A 404, 500 or 503 ended it at the time limit, across a restart, and so did a missing list for a session from 0.3.1. Five 502s in a row ended none.
- **Sensor tokens.** One from 0.3.1 had no limits after the upgrade, and a new one was limited to no tags.
- Not tried: the console, a real provider, sign-on in a mixed cluster of several nodes, mappings and assets without If-Match.

## Lost disks

Five real nodes, ten producers that retry, each batch a group of its own; after each fault the counts of links, entities and groups had to equal the acknowledged batches.
- Two disks were wiped, replaced by copies, or rolled back with their inodes, while the third replica was stopped for up to 1.1 s or its port was blocked; with the active controller among them; just after a change of controller; in a shard just added; during a replica's move; after a tagging, a hold and a cut. Thirteen such losses cost no link.
- One more stopped its shard: the third replica still had a slow mark from an earlier fault. The status was healthy before its 0.8 s stall, and unhealthy before the disks went. journal/third-replica.md has it.
- With the third blocked for 5 s, the status turned unhealthy after about 1.1 s and named it.
- `trust-disk`: a wrong code is refused, a used one does nothing, a copy with a live code is refused for `true`, and a vouched empty disk lost nothing. A code that was given for `true` also works for `despite-loss`.
- A cluster of one refused `local add`, `nodes add` and `nodes replace`, and its backup restored into five nodes.
- Accepted gaps, under load, with a view and a watch: six in a row in one shard (third killed or paused, a tagging and a running cut, all nodes or the third killed just after accepting, a lost disk back just after), and three shards at once. Each batch was whole or absent, none from before the third left or after the acceptance was lost, and forest, view and links agreed. `check` found the folders sound, and a backup restored with the same counts.
- Not tried: batches of several fragments, a cluster before its finalize, zones.

## Watches

- A random check on one node set watches and holds on the stored names of addresses, domains, users and machines' accounts, changed assets, sites and realms, and sent the same record again: about 1,800 probes. It found that local accounts and a token's realm were not followed. Both were then fixed; 647 probes after that had one miss, the last limit above.
- A hold in 25 forms on one address, then assets and a site. Ranges were missed, and are fixed. Exclusions, lengths and joined ends are missed, and are limits.
- Six cuts, each ordered right after the link that connected two patterns' entities: all six alerted. Entities of 509 bytes, and ones that look like patterns, alert once.
- 110,000 long alerts on three nodes, with the controller killed twice meanwhile: all were there, numbered without a gap. All nodes were then killed, and two of the three copies of each of 67 files deleted, cut short or overwritten. Every alert read the same. A webhook that had been down got its 10,000 in order across another change of controller. It waited, and the status said why, while the only whole copy of a file was on the dead node.
- One node of 0.3.1 was upgraded, taken back, upgraded and finalized. The finalize named the holds on `account:root` and on a bare address. Afterwards the watches that had been deaf alerted, and none twice.

## Reading records

About 70 links, tables and logs went to one node of this release and one of 0.3.1, and their links were compared. Titles, lists, padding, Markdown and offsets held.
Held items were followed by good ones in bulk requests with four User-Agents. After `token state`, the held records were saved with the right times, and the status's warning ended.
`kafka` waited for its token's zone at offset 0, and then saved three messages and made two broken ones dead letters. `send` exits with 2 and names the option. `send --follow` stops, and its next run saves the line.
Not tried: a mixed cluster, the real bulk clients, the prompts of `token create`.

## The older scripts

On the last commit, the 17 scripts that had shown these bugs passed, one of them only because its old aging policy is refused. A copy of that one with a quota had passed earlier.
Of 137 older scripts on deleting, watches, saving, disks, recovery, answers and names, 117 passed and none showed its bug. The other 20 reached no verdict:

- Ten set an aging policy of the old kind, two make a sensor token without a site, and one limits a token without `If-Match`.
- One expects long alerts to be dropped, which they no longer are. Three need the launcher of an older release, which was not given.
- Three reach none under 0.3.1 either. In `failed-sync-of-the-members-file…`, `nodes drain` fails under both releases.

## What the fixes cost

Eight pinned nodes took 900,000 links a second of ordinary traffic: `bin/bench --nodes 8 --pin 0 --warm-up 25 --duration 20 --rate 900k`. The versions took turns, and no answer was wrong.

| For each run | 0.3.1 (`e6416afd`) | `ad233d0f` |
|---|---|---|
| Slowest 1% from sending to a fresh answer, ms | 474; 4,417; 1,748 | 585; 2,240; 1,481 |
| CPU for a link, µs | 6.6; 6.9; 7.1 | 7.1; 7.5; 7.7 |
| Seconds that the host withheld the CPUs | 2; 76; 17 | 14; 29; 13 |

The waits follow the host's noise, and say nothing. But a link cost 7 to 9% more CPU in each pair, and we have not traced that. The reading of times and the polling for the third replica are the first suspects.

## Reading less, the new readers, and the last losses

All ran on real processes, at `20e0681e` and `6942a383`.

**Jobs.** Random predicates, from about 40 kinds of test joined by `!`, `&&`, `||`, `==`, `!=` and `?:`, were compared with a list of the links in Python. The four clusters had one or three nodes and 50,000 to 450,000 links, some of them late.
One began under 0.3.1, and ran for a while before its finalize.

- 1,181 dry runs, 64 cuts that dropped links, 12 that dropped none, 71 taggings, 5 mutes and 228 summaries of views were exact, under changing holds. So were the listings after the cuts.
- Nodes were killed 21 times amid a job or its purge. Seven times one was away during jobs, and six times it came back without its index.
- After 53 purges no dropped name or sensor was in any data file. A plain `grep` proves nothing here, since the files are compressed. So every zstd frame was unpacked, which before the cuts found the words in logs, segments, summaries and the index.
  The controller's files and the audit log were left out, because they keep the predicates.

**The index and paths.** An index from before a cut was put back, once from 0.3.1 and once from this release. Searches and neighbours were right at once. Of 480 paths, all were true chains, and the 85 that claimed to be shortest were.
The other 395 were asked of a starved core. It was not shown that shortest chains return after such a time.

**Readers.** The public samples, 10,690 bodies with damaged lines and about 360 variants of small files got the same replies from the new readers as from those of `593d6b22`. These were dry runs, which show counts, faults and the first 100 links.
The replies of 0.3.1 often differ, also before the new readers, and those differences were not sorted.

**The fixes of losses.**

- Seventeen misspelled tests of tags, most with computed or ordered text, failed the cut, in it or in a hold. A test with no fixed text, such as `t == sensor`, is not checked.
- Ten events of no known format got 503 on Splunk's route and with the User-Agents of Fluent Bit and Vector, and nothing was saved. Damaged JSON, and a stray line behind a record, are skipped as unreadable.
- Watches followed a site in plain, Splunk and bulk requests, across a kill and a restore, and a realm that was stated after they were set. A later watch does not gain that realm, which the guide now says. One on `host:oslo/10.0.0.9` does not follow to another request's site.
- A flood of about 250,000 links a second on a disk of 200 MB was refused at 86%, and a steady token got 309 of 309 batches through.
- Eight times, a replica that was marked as slow stalled for 0.8 s while the status was healthy. No batch was acknowledged meanwhile.

**Two holds lost a link,** and both are fixed: one [on a closed range](bugs/a-hold-on-a-range-of-names-misses-a-renaming.md), and one [on joined names that was set after the assets](renamings.md#holds).
A range that lies between `domain:` and a machine's new name also refuses the assets because that name enters it, and adding the new name does not help. Prefixes avoid that.

Not tried: stores of many large segments, damaged summaries, policies' cuts, clusters of mixed releases, real agents, and wiping two disks during the stall.

## The reshaped ring and its failover

Every cluster shared four cores of an overloaded machine, so these runs judge answers and not times. No link was lost, no answer about the graph was wrong, and no cluster stayed stopped.

| What is promised | What was done under load | What was checked |
|---|---|---|
| Answers are exact and fresh with hubs, held lookups, summed growths and cached records | 16 nodes took a mixed scan of a million links. The busiest hub was killed and frozen. So were the controller, the head and the builder as an era changed, and a hub was frozen with the controller. | 5,266 answers, and every site's size |
| The loss of a gatherer or of a reserved node costs only time | 32 nodes took 1.1 million such links, in over 30 eras. A gatherer and an ordinary node were each killed and frozen. The active controller was killed during an empty cut, and later frozen. | 4,469 answers, and every site's size |
| Syncing a folder once for a stage loses nothing | Five nodes lost power six times, five of them all at once. Four cuts struck just as a node was to sync a partition's folder or rename a retired run. | 72,000 checks of the record, with 3,512 answers and 743 alerts |
| The metadata survives a change of controller | In that run, the controller failed three times while a node was stopped at the renaming of its metadata or of a stage's file. | The same |
| A node withdraws from a stuck disk, and silent peers are left | On five nodes with views, one disk and then all hung, one crawled and one was wiped. Meanwhile nodes were cut off or deaf, and their bytes were delivered late. Another run had narrow lines. | 26,000 and 15,000 checks |
| A cut without a build drops what it should, and is final | Three nodes ran 103 cuts, with 29 freezes and six kills of the controller or the head. The one link that each could match was absent, held, muted, plain, sent just after the order, or tagged just before or after it. | Each cut's counts, and 954 answers that could be stale, also from a view and from the node that had just woken |

**One bug.** A removal of a policy whose reply was lost got 404 when it was retried with its key, though it had removed the policy. The API's description says that such a retry succeeds.

**`bin/try-upgrade` from 0.3.1 timed out.** Three nodes were upgraded and one was taken back, with four cuts that took effect. The fifth cut, during which the active controller was upgraded, had reached 99.8% when the trial's 120 s ran out.
Its rings were still feeding, and a compiler and another cluster shared the cores. So that run never finalized, and its record was never judged.
A second run, with less beside it, upgraded all five nodes and finalized, and all eight cuts took effect. We stopped it before its last restart and its verdict, because the machine was needed.

**Not traced.** On 32 nodes, the controller changed once more, 13 s after the kill, while the killed node was starting. Fresh answers were then away for 10.6 s. We think that the node was starved, but its log says nothing.

**The recorder had fallen behind.** It sent changes without If-Match, and took a restore that names a webhook for a failure, so the run with narrow lines checked no backup's links. It also dated a batch by the try that was answered first, which showed a false breach of a closed watermark. All three are corrected.
It still takes the refusal of a cut that spares an unknown tag, and the 404 for an unknown policy, for faults. Those cases were judged by hand.

Reading the held lookups, the caches' marks, the changes of the metadata, the relays' failures, the sums and the search of an empty cut found nothing.

Not tried: relayed batches and gathered questions, which need more traffic than four cores give; large rounds on the grid; network faults, power cuts, or a cut that drops links on 16 nodes or more; a gatherer's loss together with the controller's.
The two large runs were on `a6eee98e`, and the others on `17ab5425` or `6942a383`, except the one with narrow lines.

`bin/try-upgrade` from 0.3.1 passed afterwards, at `fdf7da27` with one fix to the trial: it had asked a node of 0.3.1 for the known tags. The fix of the retried removal of a policy has landed too.
