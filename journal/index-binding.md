# The index is bound to its links

- **Decision:** a run is trusted only if it counted as many links as the store has in its span. Counts of pairs that an earlier release wrote are made again.
- **Stands:** yes.
- **Evidence:** reasoned, and tested on folders that are mixed on purpose. Its cost was not measured on a full shard.
- **Repeat it:** `MixedFolderTest`.

## The problem

The record of purges [lists the files that it vouches for](mixed-folders.md). A folder of 0.3.0 had no list, so its first list was made on trust.
If that folder had been mixed from two moments, and only its index was older, a search gave dropped names and neighbours had dropped links, for good.
[The review after an upgrade](upgrade-review.md) reads links, and so saw nothing. If the links were older too, it purged them again, but the index took the jobs for done.

## Options

| Option | Outcome |
|---|---|
| Go by what a run's footer says of its purges | A merge or a copy raises that number on the word of the same record. |
| Index everything again at the upgrade | It ends this case and no other, and a full shard has slow questions for a quarter of an hour or more. |
| A digest of the links in each run | Old runs have none, and every purge would have to read all links to renew it. |
| Delete a run at the start if its count is wrong | A crash in the middle of a purge leaves such runs, and the purge would have filtered them. |
| **Doubt such a run, and delete it once no purge is due** | Chosen. |

## How it works

- Every run already counts the links of its buckets, for the purge. Merges add those counts up and copies keep them, so an old run's excess shows in whatever was made from it.
- `RunBinding` compares the sum with the segments' own counts, when a replica opens and after each purge. Adjacent runs are summed together, so it reads links only at the two ends, and none if those segments have lost no link.
- A doubtful run still says where to look, since an older run has more postings and never fewer. But a search checks each of its names against the links, and the run is neither merged nor copied.
- Once no purge is due, the doubtful runs are compared one by one. Those that differ are deleted, and built or copied again.

Counts of pairs cannot be bound so cheaply. A window's main file outlives the weekly loss of its late links, so no total in the segments belongs to it. Three rules take the place of that:

- A file of an earlier release is deleted if the replica has ever purged a job. Busy entities are then slow until the replica has counted again, which projects to ten minutes of an idle core on a full shard.
- A file that says it is purged further than the record does is deleted at the start.
- All files are deleted when jobs have been purged a second time.

## Limits

- A count does not tell apart two different sets of links of the same size. That needs an index from before a forced recovery beside links from after it.
- A mixed folder whose links are older stays wrong until the review has read them, as before.
