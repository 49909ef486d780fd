# Reviewing what earlier releases left

- **Decision:** when an upgrade is finalized, each replica reads its stored links once in the background. It repairs what is certain, and lists what only an admin can judge.
- **Stands:** yes.
- **Evidence:** tests. The cost at full size was not measured.
- **Repeat it:** `ReplicaReviewTest`, `ClusterReviewTest` and `DeskUpgradeIT`.

## The problem

Four faults of earlier releases could still be in stored data, though their causes were gone. Each had a test that was expected to fail, and no way for a desk to learn whether it was affected.

| Fault | What the review does |
|---|---|
| A [mixed folder](mixed-folders.md) has links that a purged job would drop or tag. Version 0.3.1 took such files on trust. | It applies the purged jobs again to each page, without writing. If a page would change, the replica forgets its purges and repeats them, and the groups are built again. |
| The upgrade from 0.1 or 0.2 could not repeat a cut that named a time zone, so a copied folder could keep its links. | It lists the links that the cut would drop by today's rules. They may have been spared rightly, so it drops none. |
| Version 0.1 could [hand a deposed leader's entries on](overtaken-log.md#limits). | It compares the digests of the links that 0.1 stored, and each replica lists its own where they differ. The admin sends again those that should count. |
| ["Links ever saved"](bugs/links-ever-saved-counts-batches-without-links.md) counted old empty batches. | It counts the stored links. The positions that neither have a link nor lost one to a cut were empty. |

## Options

| Option | Outcome |
|---|---|
| Purge again at the start if the record lists no files | One line, and the marked test passed. But it misses every list that 0.3.1 made on trust. It also changes what the migration from 0.2 takes for purged. |
| Purge again in every replica, one at a time | A replica answers nothing until it has repeated the retired jobs. So each upgrade would need turns, and a read of all links in each turn, for a fault that hardly any desk has. |
| Merge differing replicas, or let them vote | [Both failed](losses-that-stay.md#a-deposed-leaders-entries-that-01-handed-on): two wrong copies can face a right one. |
| Compare replicas in every scrub | Replicas purge at different moments, so their digests differ for innocent reasons. Only the links of 0.1 are in doubt. |
| **Read once, and act only on a finding** | Chosen. A sound replica is never unready, and a cluster that 0.4 founded never runs it. |

## Limits

- The review finds a mixed folder by its links. An older index is found [by its own counts](index-binding.md).
- A mixed folder stays wrong between the upgrade and the end of the review.
- The comparison needs the history of terms to say where the links of 0.1 end. Version 0.2.0 shortened a very long history, and such a shard is not compared.
- The count of empty batches is left as it is if a cut drops links during the review, or if there is another finding. If it is corrected, the counter of saved links falls once, which monitoring takes for a reset.
