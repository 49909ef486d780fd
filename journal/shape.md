# The shape of the graph

- **Decision:** a builder notes a set's size before its first change after a question, so that a listing stays at one watermark.
- **Stands:** yes. Retired stages are read from [their files](directory.md).
- **Evidence:** reasoned, and then measured alone.
- **Repeat it:** `bin/bench investigate --nodes 10 --memory 1g --forest-memory 176m`.

## The problem

No stage knows the groups. Each has sets, and a set is a group only if no later stage has it as a
block. A builder has up to 20 million blocks, no spare bytes in them, and one core, and it goes on
joining while a listing that must be of one watermark is paged through.

## Reading the builder as it was

The histogram is easy: three additions a join, summed as a census rides the ring. For lists, these
were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| Go through the blocks as the question passes | Holds up the ring at every stage, and gives no second page |
| Each page at its own watermark | Groups that merge meanwhile are listed twice, or never |
| Sizes in the journal's joins, and undo from there | A third more journal to write and copy, and each page reads all since the first |
| Sealed stages mark the sets that links carry on | Makes the search local, but marks are in no journal, so the slow way is needed after every repair |
| **Note a set's size before its first change after a census** | Chosen. Two comparisons a join until someone asks, then 4 MB. A cursor is just a place in the notes |

The price: sets that later stages have joined must be found out by asking those stages. With millions
of them above the size that is sought, time can run out. The histogram then tells which of the groups
found are surely the largest, and the answer is those, marked `truncated`.

## The tree comes with the members

Every join puts two lists of members end to end, so between each member and the next lies exactly one
tree link, in a record that listing members reads anyway.

## Measured

`bin/bench investigate --nodes 10 --memory 1g --forest-memory 176m`, once: a group of ten million and
two chains of two million, in six stages, while a sensor sends batches of 5,000 new pairs and waits to
see each. The nodes were not pinned, and the machine was badly overloaded (load 110 to 150 on 32
cores), so these are upper bounds. Milliseconds, median and worst of seven; none was refused.

| Question | Answer | The sensor's send to answer, meanwhile |
|---|---|---|
| `summary`, to compare with | 169, 276 | 261, 332 |
| First 1,000 members | 832, 1361 | 252, 879 |
| First 10,000 members | 1204, 1896 | 279, 571 |
| First 1,000 of the tree | 565, 1041 | 201, 500 |
| A whole path in the group | 508, 1188 | 179, 349 |
| First 1,000 links of a chain that arrived in order | 380, 435 | 185, 229 |
| First 1,000 links of a chain that arrived scattered | 235, 404 | 161, 213 |
| Histogram | 94, 176 | 145, 185 |
| 100 largest groups | 1562, 1940 | 131, 266 |
| 100 small groups | 160, 209 | 123, 170 |
| Hubs | 563, 657 | 231, 375 |

## What the benchmark found

The guess was that following neighbours in memory is always quick. In an earlier run (eight nodes, four stages, as
much load; `8db3238` has that walk) the scattered chain took 1770 and 3204 ms, and held ingest up for 3061 ms: the
walk went along the whole chain, in no order in memory, without yielding. Now a path is split at the join that
first put its ends together (`67841c8`), which about halves such a chain each time. Only where that goes 256 deep,
as in a chain that grew at one end, are neighbours followed. A chain whose blocks came scattered but were joined
from one end is still slow: with five million blocks, one path held its stage for up to 2.9 s.

A path through many long sets was worse. Each round walked every gap to the limit, though the first might fill
the answer alone. With 600 chains of 1,000 in one stage, joined end to end in the next, the first 1,000 links got 503
three times of three, and held the ring for 4 s each time. Now the nth gap gets an nth of a longest answer in each
round, and the same question takes 0.5 to 1 s (three pinned nodes of 1 GB; 3 s as the first after a restart).

A page of members used to hold both names of each link until the last shard had answered. Sixteen pages of 10,000 names
of 512 bytes, on a 1 GB node that was also taking links while another was paused, left 339 MB of its 359 alive after a full collection, and
half of them got 503. With the other name let go on arrival, it is 200 MB, and all 64 were answered.
