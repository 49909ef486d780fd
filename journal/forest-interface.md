# What homes, bulk builds and views share

- **Decision:** A forest is an immutable base, plus the eras and the ring since. Names have one record format and one reader. Questions see a forest only through `ForestReader`, jobs only through `ForestProgress`, and the metadata keeps forests by view.
- **Stands:** yes. The interfaces and the map are in use. `NameRun` is tested, but nothing writes one yet: homes and the bulk build are not built.
- **Evidence:** Reasoned, except for the sizes of the files.
- **Repeat it:** `NameRunTest` and `ImportsTest`.

## The problem

Two redesigns are planned, and were modelled apart. *Homes* spread new names over all nodes, so that the ring joins only sets. A *bulk build* makes a cut's forest with
sequential reads. The first wanted 26 bytes a name, with a parent link, a depth and an era. The second wanted 24, with a group number and a second read for that group's row.
If each wrote its own files, every lookup, path, merge and `check` would exist twice. Today's forest must also stay beside the new one until both have been measured.

## The name record

A name is recorded once, when the forest first meets it: its fingerprint, its era, the address of a link that has it, its depth, and its first set. `NameRecord` defines each.
Whatever happens later is recorded for the set, in `DirectoryRun`s. Those stay apart from the names, so that they are small enough for the page cache.

One rule made the two designs fit: **a group of the base is the same thing as a piece,** which is what homes call new names that touch no known one. Both begin whole, with their smallest
fingerprint as their label. So a name's record carries that label and size, and the set needs no record until it changes. A lookup reads the name's record, and then follows newer set records, if any.
It never asks who wrote the file, and an unchanged group of the base costs one read.

The base is era 0. Its depths must stay within 31 like any others, so the bulk build must make a name at depth 32 a root, and its first link a bridge.

| The partition of 200,000 names has | Bytes a name, with the filter |
|---|--:|
| 50 sets | 25 to 26 |
| 5,000 sets | 27 to 28 |
| Only pairs, and never a name that is its pair's label | 41 to 42 |
| Today's directory entry, without the stage's file | 42 |

Those use the eras, shards and positions of a full-size cluster. A run of 78 million names should take about a byte less, since its keys are closer.

Options that lost, on paper:

- **Fixed records with a set's number.** Simpler to search, but a graph of tiny groups would have a table as long as the names, and a second random read for each.
  Now a set gets a row only if it is likely to have several names in the partition. Other labels stand in the record.
- **The label in every record.** That is the row for pairs above: 125 bytes an entity for three copies, against a target of 100.
- **A new index for names.** The buckets, filters and read-ahead of `DirectoryRun` were [tuned with care](directory-speed.md), so they moved to `BucketedRun`, which both use.

A lookup decodes half a bucket on average, about 16 records, where `DirectoryRun` estimates the place and reads 13. That has not been timed. `NameRun` also makes an object
for each record that it finds or writes. Profile both before tuning either.

## The interfaces

`ForestReader` has whole questions, not steps such as "expand this block". Steps would have fixed today's stages in the interface, and a base has none. A call is one attempt, so the
retries, the deadline and the forms of the answers stay in `GroupQueryService`, written once.

`ForestProgress` is all that jobs and credits know of a checkpoint: the positions, and the counts of links. Watches already had `GroupLookup`.

## What the next steps must still settle

- **A generation's kind.** `ForestGeneration` still has the ring's and the directory's assignments as fields, and the ledger stores `RingCheckpoint`s. The reconcilers, the status, the
  disk account and `check` read them. A sealed type needs its second member to be designed well, so it should come with homes. `MovedFields` lets the stored shape change.
- **Members and listings of a base.** Only the bulk build writes them. To the ring, a base should look like one retired stage: a set that a later stage inherits is expanded by its label.
- **`serving()` and `building()` without a view** mean the main forest. Their callers, the freeze and the memory budget need a view when views are built.
