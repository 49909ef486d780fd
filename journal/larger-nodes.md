# Nodes with several cores

- **Decision:** parsing and the feed's reads run on pools whose threads start on demand. Homes get their own loop, and from four cores the collector is parallel.
- **Stands:** yes.
- **Evidence:** CPU by thread, on a very busy machine. The rate was [measured later](cost-of-a-busy-core.md#eight-nodes-with-homes).
- **Repeat it:** with `RINGSTREAM_HOMES=true`, compare `bin/bench --nodes 3 --pin 0 --search` with `bin/bench --nodes 3 --set cores=8 --search`.

## The problem

Three nodes of eight cores should take five times what three of one core do. So no single thread, together with the collector's pauses, may have over a fifth of the work.

One node with homes ran on four cores, and took 30 million ordinary links. Both runs reached 500,000 a second, and no thread was saturated.
The limit was probably the generator, which had two cores. The figures are percent of a core, over eight seconds.

| Thread | `cores = 1` | `cores = 4` |
|---|--:|--:|
| Feed | 32 | 8 |
| Home | in the feed | 16 |
| Workers, a pool | in the feed | 15 |
| Parser | 26 | 30, a pool |
| HTTP | 16 | 13 |
| Main | 13 | 15 |
| Ring | 8 | 10 |
| Directory | 10 | 8 |
| Index | 10 | 50 |
| Pauses for a full heap, in the whole run | 7.7 s | 3.9 s |
| Peak memory | 769 MiB | 801 MiB |

The busiest single thread on the way of a link fell from 32 to 16, and the pauses halved. That would double the node's ceiling. The indexer takes whatever is idle.

A shard's leader also waited 60 ms between entries of 1 MiB, which capped it at 17 MB a second. It now appends a full entry at once. That was reasoned, and not timed.

## How many cores

A node takes the cores that it may run on, but members with the same host divide the machine's. The setting `cores` overrides that.
A parser can need 12 MiB, so 1 GB allows three cores and 2 GB eight. Nodes of 1 GB, as in a local cluster, therefore keep the serial collector.
With one core, the home loop and the workers are the feed loop, as before.

The JVM is still told of two processors, because libraries size their pools and buffers by that.

## What failed

At first `local start --pin` counted the cores of its own process. A pinned node then ran pools and a parallel collector on its one core, with
the workers at a raised priority. Two overloaded runs had 2,946 and 196 replies over five seconds, and a run with the right count had none.
Pinned nodes now get one core, and workers have the usual priority. Do not set `cores` above what a node really gets.

## Next steps

Measure on a quiet machine. HTTP with its TLS, the connections between nodes, the main loop and a node's homes still have one thread each.
The directory has one lock for each generation. A round has at most 65,536 links for each node, whatever its cores.
