# TLS

- **Decision:** Netty with BoringSSL handles TLS on both ports, and a node limits the handshakes that run at once.
- **Stands:** yes.
- **Evidence:** rivals measured.
- **Repeat it:** `bin/bench --nodes 3 --rate 50k --warm-up 30 --duration 25 --analysts 10`, with and without `--tls`.

**The problem.** Links, tokens and Raft's messages cross a network that an intruder may be on, and a
node has one core and 64 MB of direct memory.

**Chosen.** Netty's handler on both ports: at first with the JDK's own TLS, and [now with BoringSSL](#cheaper-handshakes). All traffic between nodes
shares one transport, so one handler covers Raft and the ring. The gateway adds the handler itself
and does not leave it to Vert.x, so that its limits on connections hold from before the handshake.
Half-arrived records are kept on the heap, where slow senders cannot use up direct memory.

**The cost of the JDK's.** `bin/bench --nodes 3 --rate 50k --warm-up 30 --duration 25 --analysts 10`, without and
with `--tls`. One run each, at the same time, on a busy shared machine, with JVMs that were still
warming up. So only the difference means something, and it is rough.

| | CPU a link, all nodes | Send to answer, p99 | Peak memory of a node |
|---|---|---|---|
| Plain | 35.5 µs | 188 ms | 454 MiB |
| TLS | 38.1 µs | 215 ms | 479 MiB |

That is 7% more CPU. BoringSSL was not tried then: it would add a native library, and memory that the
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

`gateway.admission.TlsHandshakeLimiter` holds each client's first bytes. At `f418c88` it let one handshake begin at a time, the newest first, and
then rested as long as that took, in which the loop served open connections and learnt who had hung up.

| 300 such calls a second to a cold node on a shared core | Done in time, a second, in each 5 s |
|---|---|
| In order of arrival | 10, 0, 2, 22, 6, 28 |
| Newest first | 22, 53, 48, 61, 65, 63 |

One run each, side by side. The cost is a millisecond on every handshake, and half the best rate of an otherwise idle
node. A native TLS library would make each handshake cheaper but not end the storm, and was not tried yet.

## Cheaper handshakes

The storm ended, but handshakes still waited. The next check counted the time to connect, and found 13,506 replies later than
the promised five seconds, nearly all for that (`ce3f8a9`). Hanging up on whoever has waited a second would satisfy a stopwatch,
and give those clients no reply at all, so it was not built.

Four hundred clients called one pinned node at once, and each asked one question. The cells count those that had no reply in
5 s, in three runs, with the four versions side by side. A *turn* greets as many clients as fit in 20 ms.

| | Just started | Flooded with links | Idle | CPU for the 400 when idle, s |
|---|---|---|---|---|
| JDK, one at a time (`ce3f8a9`) | 357, 346, 340 | 327, 289, 328 | 218, 193, 208 | 6.8 to 7.7 |
| JDK, in turns | 358, 354, 358 | 288, 285, 260 | 222, 226, 161 | 5.8 to 8.2 |
| BoringSSL, one at a time (`6f777b1`) | 0, 35, 139 | 0, 0, 0 | 0, 0, 0 | 0.8 to 1.1 |
| **BoringSSL, in turns** | 0, 145, 0 | 0, 0, 0 | 0, 0, 0 | 0.6 to 1.2 |

Turns matter only to a busy loop: in the flood, the slowest reply took 0.9 to 1.3 s with them and 2.0 to 3.0 without.
**The table flatters BoringSSL.** These clients offered the curve P-384 first. The JDK accepts it, while BoringSSL asks for
a second hello with a cheaper curve, which `TlsHandshakeLimiter` does not pace. Clients that offer X25519 first were not timed.

The handshake's time now also comes off the first request's patience (`8ef05bb`). Before, 2 s of handshake and an orderly refusal after
3.5 s made a late reply.

**What it costs.** A native library; and keys that only the JDK takes, for which a node falls back to it. The memory that we had feared is
5.7 KB a connection outside the heap, as long as BoringSSL is handed only whole records. After 100,000 connections, many of them
broken off, resident memory was level. The cost of a link over TLS was not measured again.

## A node that has just started

With that, eight one-core machines had no late reply from a node older than 20 s, but still 1,105 and 1,529 from younger ones (`f71f177`). A cold JVM
has some ten seconds of work for its core, and the gateway's loop is one thread of many that want it.

Three pinned nodes were started three times, under clients that went on calling whatever they were told. Only rows in one block compare.

| Requests a second | Option | Late replies | First fresh answer, s |
|---|---|---|---|
| 400 | As it was | 0, 0, 0 | 8.5, 12.3, 11.9 |
| | Open the port only when the node is ready | **190, 301**, 0 | 8.9, 11.4, 10.2 |
| 400, on cores shared with the rival, twice | As it was | 560 to 1,175 | 20 to over 25 |
| | `TlsHandshakeLimiter` rests only 1 ms | 625 to 1,140 | 19 to over 25 |
| The same | As it was | 618 to 742 | 25 to 28 |
| | An archive of classes, of 47 MB | 532 to 927 | 15 to 25 |
| 1,200 | As it was (`897f3eb`) | 243, 754, 412 | 11.3, 12.8, 16.7 |
| | The gateway's loop at niceness -3 | 132, 490, 430 | 12.5, 19.0, 16.5 |
| | At -5 | 0, 20, 382 | 13.1, 18.3, 19.7 |
| | At -10, set from outside | 0, 0, 0 | 17.5, 22.7, 22.8 |
| | **At -10, set by the node, for 30 s** (`b13c1f4`) | 0, 0, 0 | 12.7, 19.6, 18.4 |

**This is a trade.** Time spent on refusals is not spent on recovering, so under such a crowd the first fresh answer came 1 to 10 s later.
Both versions then met the independent check's heaviest run, once each, on the same eight slow machines, which it saturated:

| | Late replies, node older than 30 s | Younger | Without a fresh answer after power failed on all |
|---|--:|--:|--:|
| **At -10 for 30 s** (`80f1f53`) | 1,629 | 84 | 61 s |
| No precedence (`1f6a777`) | 4,670 | 4,479 | 45 s |

Neither keeps the promise there, and with precedence a revoked token was once served for 2.5 s. But the five seconds are promised and
the speed of a restart is not, so the refusals won. After half a minute the loop steps back, or a flood of requests without a token
could starve the ring for good. It takes a privilege, which the service's unit grants; without it a node behaves as before. Lowering
all other threads instead would need none, but cannot be undone, and would put the node behind everything else on its machine.

**The price is higher than that one run showed.** The two then took turns on one set of eight machines, at 300 batches a second, with power failing on all:

| | Late replies | Without an acknowledgement, s | Without a fresh answer, s |
|---|---|---|---|
| **At -10 for 30 s** (`841e74b`) | 1,024; 1,215; 2,512 | 39, 37, 53 | 62, 97, 61 |
| No precedence (`1f6a777`) | 3,762; 4,576; 3,428 | 22, 33, 29 | 39, 36, 35 |

The two commits also differ in a few small cures. So precedence seems to save three fifths of the late replies, and to double the outage. Neither is a cure: [the cause lay elsewhere](refusals.md).

The other options that lost were a line or a flag each, and were not committed.

## Wrong guesses

- That the 7% told the cost of TLS. It was measured on connections that stayed open.
- That a closed port would spare a starting node. The gateway was then cold at the very moment that the ring was busiest.
- That loading classes was what made replies late. An archive brought the first answer sooner, and as many replies were late.
- That precedence made *more* replies late, for which `1f6a777` took it out. I had compared runs on two sets of machines, and the
  second set was much slower. The runs on one set of machines should have come first.
