# Making a base from the table of pairs

- **Decision:** Two passes over a partition's rows make the same base that a bulk build does. The first leaves only the anchors' graph, which the bulk build's own rounds always join. The second writes the names. No satellite is sent or sorted by name, but every one is written again.
- **Stands:** yes, behind `fold-every`. **A small job in 30 s at full size is missed,** and cannot be reached while the names are rewritten.
- **Evidence:** Before and after, three runs each, on an eighth of one node's share of `Desk`. The full size is projected. Questions were compared by exact counts, and not by time.
- **Repeat it:** `TableBenchmark FOLDER 8`, from the server's test classes. `BaseFromTableTest` (`-Dbulk.seeds=600`) and `bin/simulate 6000001 6000100` check the results.

[Another entry](table-of-pairs.md) says how the table comes to be, and has whole jobs' times.

## The problem

A job's build read all links and then shuffled, sorted and wrote every entity. The table spares the reading. It has a row for each name, sorted, and each entry of a row leads to an *anchor*. All other names are *satellites*.

One node's share of `Desk` has 123 million entities, of which **16 million are anchors,** and 215 million entries. Each partition of a large cluster meets about as many anchors. Other traffic has a third of its entities as anchors, so no limit may be a cliff.

## The steps

| Step | What a task does |
|---|---|
| Weigh | Reads the rows. A satellite hangs on the anchor of its first entry, and every other entry is an edge between anchors. A union-find over the anchors' numbers drops the edges that close a cycle, and adds up each set's satellites. It sends a spanning forest, a pin for each anchor and a weight for each set. |
| Settle, rounds, core, label | [As in any build](bulk-build.md#the-steps), but only anchors take part. |
| Scatter, write | Read the rows again. A satellite's anchor gives its set, and the set its group. The anchors' own names are merged in. |

A satellite is thus a *leaf* of round 0, as most names of any base are. So the files, and all code that reads them, are unchanged.

A partition numbers as many anchors as fit, at 25 bytes each: 16 million in 618 MB. An entry whose anchor has no number carries the fingerprint, and is sent on as a pin and a weight or an edge.

## The options

| Option | Verdict |
|---|---|
| A base that shares the table's files, with an array of the anchors' groups | Not built. It alone can reach 30 s. But a serving base would keep the fingerprints of dropped names, so a purge must swap files under it. Members need lists by anchor with stable offsets, and each lookup a second read. |
| Numbers for the whole cluster, and one core task, as in the prototype | Not built. Beyond its limit it needs a second path, and numbering takes steps of its own. |
| Feeding the entries to the settling step | Not built. It would spill 32 bytes a satellite and sort them, though they are in order. |
| Fingerprints in the table, hashed in batches (`ad279dcb`) | 520 ns and 76 bytes a row, on a table with few anchors. Hashing was over half of the first pass. |
| Packed columns, and numbers for each batch (`0607d703`) | 370 ns and 57 bytes on that table. On a real one, 1,840 ns. |
| **Numbers that last, and weights for each set** | 800 ns on the real one. |

Those figures are single runs on a busy machine, of 30 million rows and of an eighth of `Desk`. The real table's include the two changes to writing below.

## Measurements

The table had an eighth of the sites, and the task an eighth of 618 MB: 15.4 million entities, 2.0 million anchors and 27 million entries. The two versions ran in turn, in a warm JVM.
Nothing was forgotten or added, the base's files were synced, the records between steps stayed on the heap, and the page cache held everything. Only the count of entities was checked.

| Seconds | Numbers for each batch (`451ad639`) | Numbers that last |
|---|--:|--:|
| Weigh | 7.7, 6.7, 6.5 | 3.7, 2.5, 2.8 |
| Settle to label | 7.6, 6.4, 6.9 | 3.3, 2.9, 2.5 |
| Write | 10.0, 9.7, 10.3 | 7.5, 6.7, 6.1 |
| **In all** | **25.3, 22.9, 23.8** | **14.6, 12.1, 11.5** |
| Weights; edges sent, millions | 9.0; 5.6 | 2.0; 1.9 |
| The table; spilled, MB | 739; 2,077 | 519; 638 |

**Times eight, that is 90 to 120 s for every job at full size,** before it has read a link. A third of the sites, with 39.5 million entities, took 29 s of CPU in one run, which agrees. A node's page cache holds less, so expect more.
One try at the full size, beside six loaded clusters, had not drawn the table and made its first base after 270 s. The cause is not known.

The roofline of rewriting is the disk: 8.7 GB at full size, or 26 s at the 340 MB/s that it took here. The CPU's is about 20 s: 20 ns for each entry in each pass, and 100 ns for each name.

| Change to writing, which every base and merge shares | What it gained by itself, in single runs of 30 million rows |
|---|---|
| The disk writes the last 4 MB while the task fills the next (`sync_file_range`) | The last step waited 0.2 and 0.3 s instead of 1.3 and 2.2. |
| Names' records are written without a branch or a copy for each | Its user CPU went from 5.7 and 6.2 s to between 5.2 and 7.1. That is within the noise. |

### More anchors than fit

This is `Roaming`'s graph with 2 million links, whose 250,000 anchors are a third of its entities. The CPU is that of all steps after the reading, from single runs on a busy machine. The bytes are exact.

| Anchors that can have a number | Without a table: CPU, s; MB sent | A job with the table | Making the table |
|---|--:|--:|--:|
| All | 0.9; 158 | 0.9; 96 | 1.6; 217 |
| Half | 0.9; 178 | 1.2; 135 | 2.0; 249 |
| A tenth | 1.2; 203 | 1.8; 165 | 2.7; 277 |

So there is no cliff, but on such a graph the table saves only the reading.

### Questions

Both kinds of base were made from the same links, with memory in proportion, and asked about 600 random pairs of names. The counts are exact. `Desk` had four sites at full density.

| Without a table; with it | Names' files, KB | Round trips for 100 members | Links of the forest's path | Its round trips |
|---|--:|--:|--:|--:|
| `Desk`, one partition | 6,262; 6,289 | 1; 1 | 16.3; 9.7 | 9.2; 8.6 |
| `Desk`, eight | 6,285; 6,312 | 3; 3 | 17.8; 13.6 | 11.4; 11.2 |
| `Roaming` | 19,266; 19,266 | 1; 1 | 10.0; **13.8** | 9.2; **9.8** |
| `Roaming`, with a sixteenth of that memory | 19,266; 19,266 | 1; 1 | 25.0; 14.7 | 14.0; 12.8 |

Lookups, and ingest on top of the base, read the same format with the same code. Their times were not compared: a trial on real nodes did not finish.

## How it is checked

`BaseFromTableTest` runs series of jobs that forget names and hours, with 1 KB to 1 MB for a task, so that most runs have anchors without a number. It compares every name's record, all members, the whole spanning tree, the listings and some paths with a plain union-find.

The simulation's usual seeds cut no names, and have nearly all links in one hour, so their tables forgot nothing or everything. In the seeds from 6000001, jobs select names and hours, and a node is killed in one step of the build.
After each job, every entity's group must have the oracle's size and its smallest fingerprint as the id, every group is listed, and paths must consist of visible links. Three seeds in four may keep a table. Each ends with a build from all links, under the same checks.
A planted bug, which kept the entries that lead to a forgotten anchor, failed the first seed. **A second, which lost the smallest fingerprint when two counted sets were joined, passed 16 seeds and the random series.** Their sets have too few satellites. It now has a test of its own.

## Wrong guesses

- **One node's share has a 64th of the anchors.** It has all of them, because it has a sample of every site. The first benchmark had 430,000, and promised 45 s. With a real table, that code filled its batch of 3 million anchors again and again, and sent 4.5 weights and 2.8 edges for each.
- **The satellites are the cost.** The steps between the passes see only anchors, and still take a quarter of the time.
- **A tally for each anchor.** With the smallest fingerprint, that is 24 bytes more for each. Only sets need one, and a join frees one of two.

## Next

- **Share the last base's names.** A small job changes few records, and the sizes of a few groups. A base could be the last one's files, a small run of changed names and members, and a map from old groups to new. The purge would then write it whole.
- **Repair the anchors' forest.** An entry could say whether its witness is a tree link. A job that loses none, and joins no two groups, needs neither the first pass nor the rounds. Not built, since it gains little while the second pass remains.
- A partition whose groups are all large could skip the scattering, which is a third pass on a cluster.
- An anchor stays one while it has any link, even if no entry leads to it any more.
