# Telling a dead node from a busy one, and starting under load

- **Decision:** control's leader asks a node whose heartbeat is late, and takes a refused connection as proof that the process is gone. A fresh read is confirmed by a majority and writes nothing. A log is opened with precedence.
- **Stands:** yes. It does not meet every target, and the misses are below.
- **Evidence:** before and after, in single runs on separate machines; the earlier figures are from other days.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --rate 900k --warm-up 52 --duration 25 --kill builder` (also `head`, `control-leader`), and `--warm-up 0` for a cold start.

## The problem

Version 0.1 took a node for dead after 2 s without a heartbeat. That was both too short and too long. A heartbeat needs the main loops of two nodes, and
a cold cluster took its own head for dead in four runs of eight. And when control's leader was killed, its successor waited the full 2 s after the election.

| Option | Verdict |
|---|---|
| A longer timeout, or one that adapts to the gaps seen so far | Not built. A cold node has no history, and every real death would cost more. |
| Send heartbeats from a thread of their own | Not built. They would still queue for the leader's main loop, and prove nothing about a death. |
| **Ask the node's network thread after 400 ms** | Chosen (`controller.FailureDetector`). A refusal means dead, and a reply means alive, for up to 10 s. Silence still takes 2 s. |

The reply names the process, so a node that has restarted cannot keep its old heartbeat alive. The leader does not count its own stalls as the others' silence.
For 8 s after its own start it also waits for nodes that it has never heard, since after a power cut they start at different times.

A fresh question used to wait for a synced entry in control's log. Now the leader asks the members whether they know of a later term, as in Raft's ReadIndex.
A lease would save that round trip, but would trust clocks, and a paused leader would answer from the past. `FreshReadIT` shows that no file changes.

## A cold start, and a kill

Eight machines with each node pinned to one core took 900,000 links a second from their first moment. Every answer was checked, and none was wrong.
In three cold starts on `Desk`, the longest times without a fresh answer were 1.4, 1.7 and 1.6 s, against a target of 3. No node lost a stage or a leadership of control in those, nor in the three cold starts below.
The backlog of a cold start is still there: batches waited up to 16 s.

| Killed after about 65 s of `office` | Without a fresh answer (target 3 s) | Longest wait of a batch (target 5 s) |
|---|--:|--:|
| The head | 1.5 s | 2.6 s |
| Control's leader | 1.3 s | 3.9 s |
| The builder | **5.8 s** | **5.1 s** |

The ring had its new layout 0.25 s after the builder died. **The miss is the loading of the stage:** 38 MiB of journal took 4.6 s, on a core that
was also busy with the backlog of its cold start, and with code that it had not run before.

## After a power cut

Eight slow machines of one core, with TLS, 2,100 connections, 120,000 links a second and 60 analysts, had their first fresh answer 17, 17 and 16 s after the nodes were started.
Those three sets had different options, from the table below. Two of them then had further gaps, of 5 and 15 s. **The target of 15 s is missed.** Version 0.1 went 36 to 60 s without one under another client, counted from the cut.

The time is all CPU. A JVM took 4 to 9 s to listen, the logs 4 to 10 s more to open and elect, and the stage 3 to 10 s to load. Meanwhile the two compilers took a third
of the core, and the senders tried again thousands of times a second. These options ran on one to five sets of machines each:

| Option | Result |
|---|---|
| Open the HTTP port only once the node is ready | No gain: 17 and 51 s, against 17 and 28. |
| No [precedence](refusals.md) for the gateway after a start | 19 to 38 s with a machine lost, against 28 to 40. The machines differ by more than that, so it stays as it was. |
| An archive of the 9,000 classes that a node loads | It listened about 2 s sooner, and answered no sooner. |
| **Precedence for opening a log and loading a stage** | 23 and 27 s from the cut, against 27 and 31. Rough: five nodes on one crowded machine, side by side with the cores swapped. |

The figures above were taken before that last change. Both logs and stages have it.

## Wrong guesses

- That the detector was the only thing to evict healthy nodes. After a power cut, two were marked *slow* and one lost the head, because their pings had waited 100 to 190 ms for their own
  network threads. The network's figure is now the least of five pings, and not their median.
- That a node which does not listen yet is spared the storm. It met the same storm later, with all of the gateway's code still cold.
