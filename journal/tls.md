# TLS

**The problem.** Links, tokens and Raft's messages cross a network that an intruder may be on, and a
node has one core and 64 MB of direct memory.

**Chosen.** The JDK's own TLS, through Netty's handler, on both ports. All traffic between nodes
shares one transport, so one handler covers Raft and the ring. The gateway adds the handler itself
and does not leave it to Vert.x, so that its limits on connections hold from before the handshake.
Half-arrived records are kept on the heap, where slow senders cannot use up direct memory.

**The cost.** `bin/bench --nodes 3 --rate 50k --warm-up 30 --duration 25 --analysts 10`, without and
with `--tls`. One run each, at the same time, on a busy shared machine, with JVMs that were still
warming up. So only the difference means something, and it is rough.

| | CPU a link, all nodes | Send to answer, p99 | Peak memory of a node |
|---|---|---|---|
| Plain | 35.5 µs | 188 ms | 454 MiB |
| TLS | 38.1 µs | 215 ms | 479 MiB |

That is 7% more CPU. BoringSSL was not tried: it would add a native library, and memory that the
budget cannot count. An idle TLS connection holds 8.6 KB of heap (measured with 1,000 of them). Each
is allowed 40 KB, for records that have half arrived; a first guess of 48 left a 2 GB node short of 2,500.

## Clocks

The first run of the whole fault suite with TLS failed in one test of clocks. Certificates were dated a day back (`8061d31`), so
a node set 30 or 200 hours behind took them all for not yet valid. Its old connections went on working, and the cluster
stopped only when new ones were needed after a kill. They are now dated 60 days back (`08d9d49`).

## A storm of handshakes

The independent check started six nodes on starved cores, with a client that gave each handshake 2 s and then called
again, about 150 times a second a node. Five nodes finished almost none in time for four and a half minutes, and were
well as soon as the client stopped (`9f1236b`). They greeted callers in order of arrival, so all their work went to
clients that had left. The limit of 512 handshakes bounded the memory, and I had taken that for the whole problem.

`gateway.Hellos` now holds each client's first bytes, and lets one handshake begin at a time, the newest first. It
then rests as long as that took, in which the loop serves open connections and learns who has hung up (`f418c88`).

| 300 such calls a second to a cold node on a shared core | Done in time, a second, in each 5 s |
|---|---|
| In order of arrival | 10, 0, 2, 22, 6, 28 |
| Newest first | 22, 53, 48, 61, 65, 63 |

One run each, side by side. The cost is a millisecond on every handshake, and half the best rate of an otherwise idle
node. A native TLS library would make each handshake cheaper but not end the storm, and was not tried.

**The storm ends, but handshakes still wait.** The next check counted the time to connect, and found
[hundreds of replies later than five seconds](../docs/promises.md#for-the-release), nearly all for that. Hanging up on whoever has waited a second
would satisfy a stopwatch, and give those clients no reply at all, so it was not built. Cheaper handshakes are what is left to try.
