# A judge that can follow five billion links

- **Decision:** the oracle makes every batch again from a seed, and keeps a union-find of twelve bytes an entity.
- **Stands:** yes.
- **Evidence:** measured alone.
- **Repeat it:** no command repeats the figures. `OracleTest` checks the behaviour.

**The problem.** Every answer of every test and benchmark is to be checked, up to runs of five billion
links and half a billion entities. A judge that remembers links, or keys a map by names, stops far
short of that. And it must not share the server's ideas, or it would share its mistakes.

**What was chosen.** Only this design was built; the figures say that it is enough.

- A batch is a pure function of a seed and its index. The history keeps each request's times and
  reply, and the oracle makes the batches again, in the order of their watermarks.
- Workloads number their entities densely, and a name can be turned back into its number. So the
  union-find is two arrays, twelve bytes an entity, with no hash table. Eight of those bytes are a sum
  of the members' hashes, which is how "same members, same id" is checked across cuts and restarts.
- All cores make batches and set aside the links whose ends are already joined. One thread joins the rest.
- When an order takes effect, the oracle starts again from the first batch. That costs one pass an
  order, and lets the contract's definition of the graph stand in one loop (`oracle/Rules`).
- Paths are checked by noting beforehand which links they cite, and keeping only those.
- Predicates are written twice, in CEL and in Java, so the oracle does not lean on the server's evaluator.

| `office`, one pass, on a 32-core machine shared with other work | Entities | Time | Resident |
|---|---|---|---|
| 1 billion links | 92 million | 13 s | not measured |
| 5 billion links | 459 million | 102 s | 13 GB, of a 20 GB heap |

Those histories were made up, with one question at the end. Half a billion entities take about
5.5 billion links of this workload.

**The generator.** It has a small HTTP client of its own, on virtual threads. A judge must know of every
try, to reason about 429s and batches in doubt; it must choose the connection, to act as 10,000
sensors; and it must be able to stall and hang up. Against a server that only discards bodies, with the
generator on 16 cores (one run of six seconds each):

| Workload | Offered, and reached | The slowest 1% of send-to-answer times |
|---|---|---|
| `office` | 900,000/s | 3 ms |
| `office` | 6 million/s | 27 ms |
| `scan` | 10 million/s | 46 ms |
| `swarm`: 40,000 batches a second on 10,000 connections | 640,000/s | 155 ms |

**A wrong guess.** `office` first had one visitor between offices in every 80,000 links (`6501fdc`). At a billion
links that put 97% of all entities in one group, so nearly every `connected` was true and proved
little. Visitors now number about a quarter of the offices, however long the run: the largest group at
five billion links holds 65% (`208e3b7`).

**What it cannot judge.** Cuts that a policy orders, since it has no Java twin for their predicates;
those have tests with links chosen by hand. And the limit of five seconds on a reply, which a paused node
or a starved test machine breaks without a bug: `bin/bench` counts such replies instead.
