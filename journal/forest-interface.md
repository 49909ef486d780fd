# What homes, bulk builds and views share

- **Decision:** A forest is an immutable base, plus the eras and the ring since. Names have one record format and one reader. Questions see a forest only through `ForestReader`, jobs only through `ForestProgress`, and the metadata keeps forests by view.
- **Stands:** yes.
- **Evidence:** Reasoned, except for the sizes of the files and the cost of a lookup, which was measured before and after.
- **Repeat it:** `NameRunTest`, `NamesInDirectoryTest`, `ImportsTest` and `NameLookupBenchmark`.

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

The base is era 0. Its depths are 0 or 1, and its paths have [files of their own](bulk-build.md#the-bases-files).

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

## A base is stage 0

The ring or the eras above a base begin at stage 1, from a checkpoint that has the base's positions and totals. A lookup of labels whose range includes stage 0 falls through to the base's name run,
and reports each name as a retired stage would: a root with a size, or joined to its group's label. So the shards' feed, the head and the watches needed no change. The price is a second lookup, for the label,
as with any retired stage. The shards cache those.

A base is ready when stage 0 is retired, by the rule that retires any stage. A flag of its own would have needed a second rule for copies, repairs and moves.
To try this before any build existed, every generation of the simulation was given an empty base, which listings skipped. At first 111 seeds of 120 failed: the controller took "all stages but the last" as sealed, which undid the base
until the ring's first checkpoint. After that fix, 400 seeds passed.

## Files that may not count

A sealed stage of the staged forest is fixed by its journal, so a replica may trust any file of it. A base and an era have no journal, and a new ring epoch writes an unretired era again with other contents.
Their files are therefore *provisional*: the name has the epoch, and nothing searches or merges them. The metadata names the epoch in which the last such stage was retired. A replica renames that epoch's files
of retired stages, and deletes the other files of earlier epochs. One that missed several epochs may delete a good file, and fetches it again.

Options that lost, on paper:

- **The epoch of every era in the metadata.** No good file would be deleted, but the list would grow with every failure.
- **The epoch in every file's id.** A merged run spans epochs, and a replica could no longer fill a gap with any run that covers it.
- **Searching provisional files,** since a lookup names its last stage anyway. A replica with old metadata would answer a later epoch from an abandoned era. Instead a lookup says what its caller knows to be retired,
  and the replica renames those files first. No lookup waits for the metadata to spread.
- **Pushing files to the replicas.** That would save a round of the controller, but fetching the first missing file already repairs wiped, old and damaged replicas.

A provisional stage waits for two copies, unless no second replica is up, current and has room. Then one is enough, because the forest can be built again and must not stop.

Name runs merge four at a time, like set runs, but counted from stage 1, so the base is never rewritten. Small merges go on beside one of 64 stages or more.
A merge costs 120 to 210 ns of CPU a name, so 600 eras (four levels, on three replicas) cost about 2 µs a name in all. If that shows in a profile, let the other replicas copy the home's merged runs.

## The cost of a lookup

Homes look up every name that is not in a memtable, and in a scan nearly all are new. The benchmark has a base of 20 million names and nine runs with 7 million more, all in the page cache.
The figures are nanoseconds of CPU a name, as ranges of three warm rounds. The machine was busy, and each variant ran beside the first on another core.

| Change, each on top of the last | New, 64 at a time | New, 4,096 | Known, 4,096 |
|---|--:|--:|--:|
| The search that `DirectoryRun` had (nine rounds) | 401 to 617 | 430 to 515 | 2,237 to 3,404 |
| Test three words of 64 filters without a branch, and allocate only for names that pass | 542 to 645 | 324 to 654 | 2,665 to 3,070 |
| Sort only the names that pass | 575 to 788 | 552 to 821 | 2,984 to 3,928 |
| **Touch the 64 lines first, in a loop that does nothing else** (six rounds) | 265 to 357 | 181 to 368 | 2,472 to 3,569 |
| Step over a bucket's other records without decoding them | 287 to 352 | 167 to 321 | 2,783 to 3,127 |

The wrong guess was that branches and garbage were the cost. Removing them gained nothing, and dropping the sort made it worse. A profile put nearly all of the filters' time on the load from memory:
the loop was too long for the processor to have many loads in flight. The last row gained 0 to 14% on known names against the row before it, run side by side, which is within the noise.

**Roofline.** On that machine, a C loop of independent loads took 18 ns each in 64 MB and 2 ns in 4 MB. Ten filters then take 50 to 180 ns, depending on how many stay in the processor's cache, and their false positives (3% together) about 80.
A new name is within about twice that floor. A known name costs ten times as much, and about half of that is the system call that reads its page.

A new name still probes every run's filter. One filter over all small runs would leave four probes of ten, and save about 100 ns, but a new home would have to read those runs whole to build it. That was not built.

## The interfaces

`ForestReader` has whole questions, not steps such as "expand this block". Steps would have fixed today's stages in the interface, and a base has none. A call is one attempt, so the
retries, the deadline and the forms of the answers stay in `GroupQueryService`, written once.

`ForestProgress` is all that jobs and credits know of a checkpoint: the positions, and the counts of links. Watches already had `GroupLookup`.

## What the next steps must still settle

- **A generation's kind** became a flag of its directory, and no sealed type, because [homes](homes.md) use the same ring, directory and checkpoints.
- **`serving()` and `building()` without a view** mean the main forest. [Views](views.md) have their own rules for jobs and for memory.
