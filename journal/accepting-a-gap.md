# An admin may accept a shard's gap

- **Decision:** one round of the controller begins a new epoch of the shard and gives up every forest. The epoch's first entry leaves the lost positions vacant.
- **Stands:** yes. [The guide](../docs/lost-links.md) has the steps.
- **Evidence:** reasoned, and shown by fault tests in the simulation and on real processes. Nothing was timed.
- **Repeat it:** `AcceptedGapTest`, `LinkWatchEvaluatorTest` and the long test `AcceptedGapIT`.

## The problem

If two disks go while the third replica is away, [acknowledged links are lost](losses-that-stay.md). No log reaches the shard's [floor](shard-epochs.md), so it elects nobody,
and the only way on was to restore the whole cluster. That loses everything since the last backup, in all shards.

## Options

| Option | Verdict |
|---|---|
| `trust-disk = despite-loss` | It overrules the controller's witnesses, not a shard's floor. It also names no loss, and leaves no audit entry. |
| Lower the controller's position for the shard | Checkpoints, the scopes of jobs, alerts and backups all hold positions. Each would name other links afterwards. |
| Close the shard for good, and add another | Retries would have to ask a shard that elects nobody, and its last replica could never be copied. |
| **Keep the position, and leave the lost ones vacant** | Chosen. Every reader already copes with vacant positions, since cuts make them. |

## Why it is safe

1. **Nobody accepts more than was named.** The name has the epoch and both ends. The shard's epoch lists its gaps, so a repeat is recognized, also after a second loss.
2. **Every holder must be up.** Starting an id with an empty folder already was the way to give a member up, so the command needs no flag for that.
3. **The best log wins.** The epoch vouches for no process, so its first election is unanimous, and each voter demands the last entry that the admin was shown.
4. **No old snapshot is trusted.** The epoch has no floor of its own, so each snapshot from before waits for the leader's word. The vacant positions begin a term in the shard's history, so a returning disk's `aside/` is read only up to them.
5. **Nothing is built while the gap is open,** which is until the controller has committed the epoch's first report. No further epoch begins by itself meanwhile, since its floor would be the entry that was given up.
6. **Retries are told the truth.** The table of producers is part of the log's state, so it has lost exactly the batches that the store has. The watermarks of the last kept batches went with the log, so those get the gap's.

## Wrong guesses

The first was found by `AcceptedGapIT`, and the others by reading.

- That a waiting cut's forest could replace the one that was given up. Watches must first be checked in the graph before the cut, so the cut and all questions waited for ever. The replacement now comes first if a watch needs it.
- That the survivor's last entry could be the new epoch's floor. It may be a deposed leader's, and never committed. A returning snapshot at a lower index would then pass as part of the log.
- That the survivor holds only acknowledged links. A deposed leader's last entry has other links than those that were acknowledged at its positions. Dropping the entry could lose acknowledged links, since nothing tells the two cases apart.
  So it is kept, and whatever remembers positions is told: cursors expire, backups share no page, watches read the range again, and older alerts show no link from it.
  That left out jobs and other shards, so [the controller now tells the two cases apart](bugs/a-gap-kept-a-deposed-leaders-batch.md).
- That the count could always be exact. A restarted replica applies only what it knows to be committed. It now applies its whole log if that ends in the floor's term. After a change of leader the status can only give a bound.

## What was not built

- [Telling a lost batch from a kept one](bugs/lost-batches-are-too-old-to-send-again.md) once its producer has gone on by 64 sequences.
- A survivor that has a snapshot but still lacks the links before it has a second kind of gap. [That has since been built](bugs/no-gap-was-offered-for-unfetched-links.md).
- The bits that stop a watch from repeating an alert are not cleared. A cut clears them after a check in both forests, and here the old forest may never answer again.
