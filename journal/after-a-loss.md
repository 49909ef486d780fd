# The seconds after a loss

- **Decision:** after a node's loss, batches wait at their shard instead of being refused, and the shard with the longest queue gets more credit.
- **Stands:** yes, but [one deadline](overload.md) has replaced the fixed waiting times.
- **Evidence:** before and after.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload scan --rate 450k --kill head`.

## The problem

When a node dies, every producer should be acknowledged again within 5 s, and fresh answers be back within 10. With
[standbys](standby.md) the ring was running again after two or three seconds, and still single batches waited 6 or 7.

The first suspects were the election in control and the gateway's patience. Neither was it. `bin/bench` was made to
print what the slowest batch had been told at each try (`f0c3485`), and that showed three faults, one behind the other.
All runs here are of a scan on eight nodes, with 55 to 62 million blocks.

## 1. A refusal was a lottery ticket

The slowest batch had been turned away five times, after a second each, while newer ones went through. A queue that
refuses whoever has waited a second refuses its oldest, and they come back as its newest.

| Option | Verdict |
|---|---|
| Remember refused batches, and let them go first next time | Not built. Only a shard could, and four of the five refusals were at gateways, three different ones. |
| Order each producer's batches by sequence | Not built. Spread over eight shards, a producer seldom has two in one queue. |
| **Wait 2.5 s at the shard, which is longer than a loss lasts** (`952a8b2`) | Chosen. The gateways hold bodies back only once shards refuse. |

The cost: in a lasting overload a 429 comes later, and more batches wait in memory.

## 2. The shard that had been down stayed last

In ten runs at `e76ea17`, the slowest batch still waited 3.7 to 7.9 s in nine. Each shard got an equal part of the
credit. The one that had lost its leader had the longest queue, and with an equal part it kept that lead for as long as
the ring was behind. The parts now go by what waits (`6c9d0ff`). This was reasoned from the tries, and not timed alone.

## 3. The checkpoint was a minute old

The tenth run had **no fresh answer for 35 s**, and a run on a slower machine none for 48. Its status showed the ring
50 million links behind right after the kill: it had gone back to a checkpoint from the first stage.

Time by thread showed the keepers idle for as long as their stage was the builder, and catching up only once it had
sealed. A station meant to take one parcel a turn, but it queued a turn for every parcel that arrived. So a keeper's
request waited behind the head's whole window, about half a second, and then got 256 KiB, of a journal that grew by
20 MB a second. The same flaw let a cut's stage starve a serving stage on the same node.

I had seen checkpoints age before, and put it down to a slow keeper. It was the builder that was busy, so this struck
exactly when the load was highest.

A station now has one turn in the queue at a time, and a keeper gets up to 2 MiB (`52592b2`). On the slower machine the
ring was then 1.7 million links behind after the kill, and fresh answers were back after 6.1 s. The builder pays for its
copies at once instead of after its seal, so a scan's ceiling may be lower; [the measurements](performance-0.1.md)
have the rates that it holds.

## What is left

**A new builder is slow for a second or two.** Alone on a core, a cold stage took 1.4 s for its first million links and
a warm one 0.5; beside two busy threads, 3.5 and 1.6. A quarter of a second of the 0.5 is the first touch of its index.
A loss that falls on a seal therefore costs most. Rehearsing the stage's code in advance was considered and not built.

**After a loss the ring is seconds behind, and near its ceiling it gains slowly.** That time is spent either by senders
or by answers, and no order of queues removes it.
