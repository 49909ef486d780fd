# Running a bulk build on the cluster

- **Decision:** each task keeps its output on its own disk, and later tasks pull from there. A task's id includes a digest of all earlier results, and the controller commits only a build's start and its result. After a loss, the missing tasks run again.
- **Stands:** yes.
- **Evidence:** reasoned, with fault tests. No rival was built. The times come from a machine with a load of about 120 on 32 cores, or from the simulation.
- **Repeat it:** `BuildRecoveryTest`, `BuildStepsIT` and `bin/simulate 1 250`. With `RINGSTREAM_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.io.ringstream.controller.build=debug`, the active controller logs each step with its time.

## The problem

A cut replayed every surviving link through a ring. One node with 300 million links took 536 s, because each name cost a lookup and one builder joined all sets.
A bulk build replaces that with steps that all nodes run in parallel. Between two steps, every task may send records to every other.

At 64 nodes a step has 128 tasks, and at 256 nodes it has 512. A build has five steps, and five more for each round of joining. So the design had to meet four needs:

1. A barrier must be cheap, since long chains need over fifty.
2. Nothing may be stored for each pair of tasks. At 256 nodes that would be 262,144 files a step.
3. Two attempts at one task may number their sets differently, and mixing their records would give wrong groups.
4. A cut must still be possible on a full disk.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do records move? | The sender writes one file for each channel, and receivers pull, as in Spark's sort shuffle. | Pushing to the receiver's disk: a lost node then held a part of every sender's output, so every task runs again. Pushing to two replicas survives that, but doubles the disk and the network of every build. |
| Which attempts count? | Ids that include a digest of the inputs, as in Bazel. A new controller asks the nodes for their outputs, and derives the same plan. | A committed table of attempts: each barrier then waits for a round of the controller, and every node syncs a new version of the metadata. |
| How does the controller learn that a task has ended? | The node holds the request for up to 200 ms, and replies at once when the task ends. | Heartbeats, which come every 250 ms. |
| Are outputs synced? | No. Every block and index entry has a checksum, and a damaged output is made again. | Syncing would save work only after a power loss. |
| In what order are senders read? | Task n begins with sender n. | The same order for all: every node would read from one sender at a time, at that one's speed. |
| When are consumed outputs deleted? | At the end, or once the spare room is under four times what the node has sent. | At once: a lost task's inputs would be gone too, so all nodes would begin again. |
| What if the spill files do not fit? | The links are replayed through a ring, which needs room only for the forest. | Failing the job: spill grows with the links and the reserve only with the entities, so a full cluster might never be cut. Reserving for the worst case would take about 100 bytes a link. |

Two attempts at one task do no harm, so one rule covers a slow node, a replica with a gap and a full disk: an idle replica runs the task too, and the first result counts.
An idle node also takes waiting tasks from a busy one.

## What a fault costs

| Fault | What runs again |
|---|---|
| The controller changes | Nothing. The new one takes over the running tasks. |
| A node restarts, pauses or is cut off | The task that it was running. Other replicas begin to repeat its earlier tasks, and stop when it returns. |
| A file is damaged | The task that wrote it. |
| A node loses its disk | That node's tasks of every step so far, on the other replicas. If consumed outputs were deleted for lack of room, nearly all tasks. |
| A node with less memory joins | All tasks, because they must agree on one budget. |

A task is the unit of recovery, and reading a full-size shard takes minutes. A build cannot end while every replica of one shard is killed more often than that.
A lost disk costs the cluster little CPU, but nearly as much time as the build had taken, because one or two nodes repeat the lost work while the others wait.

## The roofline

A barrier needs one round trip to the controller, and each task one more for its first blocks. In the simulation, with messages of 0.1 ms, the five steps of an empty build took 6 ms together.

The rest of a tiny cut waits for timers. In that run, committing the result took 0.14 s, hearing of the base's copies 0.30 s, and starting the ring and switching 0.16 s.
Only the last existed before, so **a cut of a tiny store is about 0.45 s slower than it was.** Small stores could use the replay, but then most tests on real processes would never see a base.
Those timers have since [been shortened](tuning-cuts.md).

A shuffled byte is written once, read once and sent once. It is checksummed four times, at over 10 GB/s each. Records wait in at most about 12 MB of heap on their way to a task.

## What the tests found

- A replica that had yet to purge old jobs declined while it filtered, and not while it read. That stopped the node, in two of the first 60 seeds.
- A ring with no checkpoint of its own made its base count as not retired, in almost every seed.
- Two seeds of 3,000 ran out of time with a long queue of jobs. They had a slow network and 9 KB for a task, so a build of under 900 entities took 35 steps, and 7 to 12 s.
  Three changes, timed only together, made that 20 to 25 steps and 3 to 5 s. The seeds' faults and jobs changed with them, so the graphs are only alike.
  - Rounds went on until the core had at most four records for each vertex of its capacity. But the core streams its edges, so only the limit of four million records remains.
  - A task asked 8 senders at a time, so 128 senders cost 16 round trips however little they had. It now also asks the next 24 for one short reply.
  - A reply had at most an eighth of the task's memory, though replies are on the heap. It may now have as much as that memory. Real nodes were at the limit of 1 MiB already.
- Five classes of fault tests expected journals and retired stages just after a cut or mute, which now leaves only a base. They order that job earlier.

## Wrong guesses

- The first design failed a job whose spill files did not fit. It also let them use all free room, so a build could make a disk count as full, and aging would then have deleted links for it.
- A build first got only its generation's caches, which is 2 MB with `forest-memory = 8m`. A fault test's 314,000 entities then took 30 steps, so it now gets at least 16 MiB.
- The replay through the ring was to be deleted. Catching up uses the same code, so only the jobs' counts in the feed would have gone, and a full disk needs those.

## Next

- Split a shard's reading into several tasks. That bounds the loss from a kill, and lets all replicas share the work of a lost node.
- A restore still sends its links through the serving ring. A bulk build would help once the client can send faster than that ring takes links in.
- Views should share one reading of the links. `LinkTaskDriver` would pass each hashed chunk to several tasks.
- If a burst outlasts the build, a second build would catch up sooner than the ring does.
