# What became of the suspicions about storage and upgrades

- **Decision:** none. Independent testers listed these suspicions, mostly from reading, and this page records each outcome.
- **Stands:** yes.
- **Evidence:** reasoned, unless a row links to a bug with a test.
- **Repeat it:** the tests that those bugs name.

## Storage

| Suspicion | Outcome |
|---|---|
| A segment from an older copy brings dropped links back | Fixed with [mixed folders](mixed-folders.md). |
| A copy made during a purge brings links back, or keeps names in a late file of the index | The same. |
| An older copy laid over a folder brings an older list of members | Open. The controller's log notices the overwriting. A shard's does not, though its floor still bars a leader that lacks acknowledged links. |
| A backup shares pages of lost links | [No base is taken from before an accepted loss](bugs/folder-with-a-forgotten-job-joins.md). Open: if the controller goes back to the moment before a running backup chose its watermark, that backup may resume pages of the lost history. |
| Lists of members from a snapshot, and a deposed leader's entries | [Partly argued, and not reproduced](overtaken-log.md#limits). |
| A discarded file of late pairs returns beside a new main file | Harmless now, since a late file names its main file. |
| A kill during a snapshot's install drops the open segment's links | Open. The snapshot's sender has those links, so a loss also takes its disk and the third replica's. |
| Salvaging a log, or a tagging's purge, needs more room than it reserves | Not tried. |
| A node that restarts more often than `scrub-every` never scrubs | [Fixed](bugs/node-that-restarts-often-never-scrubs.md). |
| A cluster of one without `control/` gives no answer and no warning | Not tried. `check` names the folder. |
| In a cluster of one, a damaged side file hides its sound main file | True by reading. The side file may have held links of those chunks, so the node refuses them. |
| Reads that hang | Not tried here. |
| A damaged segment kept two dropped names | Not tried. A purge does not end while such a file is kept, and the test had garbled that file itself. |
| A closed index counts as purged | Not so. The maintenance loop both closes a replica and purges it, and each step first asks whether it is still open. |
| A replica that opens without a snapshot deletes the last sound file of producers | Open. Possible retries then get 503, and count twice only after [`despite-loss`](accepting-a-loss.md). |
| The scrub skips the counts of pairs | [Fixed](bugs/the-scrub-never-reads-the-pair-counts.md). |
| A replaced damaged segment keeps its room | [Fixed](bugs/replaced-damaged-segment-keeps-its-room.md). |
| Damage to the open segment stops the node | [Fixed](bugs/flipped-bit-in-the-open-segment-stops-the-node.md). |
| With very little memory, a window's pairs are counted for ever | Possible by reading, and open. It costs only CPU. |

## Upgrades, growth and zones

| Suspicion | Outcome |
|---|---|
| Wiped founders open the controller's log as founders | They [need a permit](founding-once.md) now. |
| `init --add` copies a zone | [Fixed](bugs/init-add-copies-the-zone.md). |
| The clocks need a majority that counts dead members | True by reading, and open. Cuts that use `now` are refused until those members are removed. |
| A cluster that shrinks to four nodes keeps a controller of four | True by reading, and open. It survives one loss, as three do, but stops in an even split. |
| A cursor of 0.2.1 gets 422 in place of 409 | Open. It is refused either way. |
| A rebuild on a full disk blocks cuts, gets no room from ingest, or leaves a cut running | Not tried here. |
| `send --follow` refuses a place of 0.2.1 | Not tried. Nothing was sent twice. |
| A first page had 181 of 200 links | Not tried. It was seen once, and its `next` was not recorded. |
