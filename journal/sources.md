# Which copy the head asks

- **Decision:** the head reads from replicas that the controller hears, and avoids for ten seconds a node that failed slowly.
- **Stands:** yes.
- **Evidence:** before and after, in a fault test.
- **Repeat it:** `PartitionIT` and `ReplicaSelectorTest`.

## The problem

With one node of three cut off, fresh answers sometimes never came back, though links were still acknowledged and the
other two had everything. `PartitionIT` gave up after two minutes of `ring_behind`.

**It was nearly missed.** The test passes on most runs, since it depends on which nodes have which roles. Twice it
was stopped by a time limit on a busy machine, and taken for slow. Only a failure in CI had it looked into: five runs
side by side on eight cores, at `4c24bc2`, hung three times, each with the same node cut off.

## The cause

A head does not read a backlog of its own shard, but shares it between the two other copies
([the atlas](atlas.md#measured)). It chose among them without asking who was alive. The first try went to the silent
node and took 2.5 s to fail. The second went to the copy after the leader, which was the same node. In those five
seconds a new backlog had arrived, and the count of failures began afresh with each watermark. So each round made
the next one as slow, and was longer than any question waits.

A killed process refuses connections at once, which is why no kill ever showed it. The simulation's batches are too
small to make a backlog.

## Options

| Option | Verdict |
|---|---|
| Always ask the leader | Not built again; `fcff7b0` has it. The head's own shard was the straggler of every cut. |
| Ask only copies that control hears | Not enough, by reasoning: control may hear a node that the head cannot reach. |
| **That, and shun for ten seconds a node whose failure took over a second** (`ring.head.ReplicaSelector`, `83533ba`) | Chosen. Six runs of six passed under the same load. |

A failure is judged by its time and not its kind. "I do not have those links yet" and "out of reach" are both
refusals, but only the second holds up a round.

## What it costs

Where only the head is cut off from a copy, one round in every twelve seconds still took 2.5 s, until requests learned to
make [a detour](detours.md).

## Questions on 64 machines

At 29,000 links/s the slowest 1% of questions took 124 ms (`0668fa4`), against an aim of 100. A fresh answer needs a
read of control that began after the question came, and the head made one read at a time. So a question waited for the
round under way, and then for its own: up to two rounds of 33 ms. Reads now overlap, one in 8 ms and four at most
(`e76ea17`), and the figure is 87 ms. Each is a single run, and on other machines.
