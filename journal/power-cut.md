# From a power cut to the first answer

- **Decision:** a start does less, and the optimizing compiler gives way until the node is ready. No [rule against older disks](../docs/older-disks.md) changes.
- **Stands:** yes, but **the target of 8 s has not been shown.**
- **Evidence:** timelines and one profile, on a very busy machine.
- **Repeat it:** under load, kill five pinned nodes, start each with `ringstream node`, and time the first fresh answer. Their logs give the steps.

## The timeline

Five pinned nodes were offered 50,000 links a second. The load average was 70 to 180 on 32 cores, and a core's speed varied twofold.
Each column is a cluster's first restart, in seconds.

| | Before | [Trained cache](starting-warm.md), shorter launcher, early replay | And the compiler gives way |
|---|--:|--:|--:|
| HTTP listens | 7.6 | 3.7 | 10.8 |
| The controller's leader has replayed its log | 11.4 | 7.7 | 15.0 |
| A new ring epoch begins | 12.9 | 8.6 | 15.8 |
| The stage has loaded | 15.5 | 10.7 | 17.9 |
| First fresh answer | 15.9 | 11.5 | 18.0 |
| **One node's CPU until then** | **14.7** | **11.0** | **7.6** |
| Of that, the optimizing compiler | 2.7 | 1.8 | 0.3 |

In the last column, other programs took over half of the core. That cluster's second and third restarts were worse: 16.8 and 20.4 s, with 13.4 and 16.3 s of CPU.
They had longer logs, and probably more senders retrying.

## The wrong guess

We expected timers: elections, the roll call and the ring's repair. But the core was busy for 14.7 of 15.9 s, so **a restart is bound by CPU.**
In a profile with the cache, the compilers had 45%, connections between nodes 14%, HTTP 10%, and Ratis's reading of its logs 8%.
One restart with no optimizing compiler at all took 6.3 s.

## The changes

| Change | Gain by itself |
|---|---|
| `ringstream node` and `local` no longer set up the 36 other commands | The launcher takes 0.5 s instead of 1.1 |
| The optimizing compiler has a niceness of 10 until 2 s after the node is ready, or for 17 s at most | About 1.5 s of CPU. It needs the right to raise priorities, which the systemd unit gives. |
| A replica replays its log as soon as it knows its floor, instead of after 2 s without a leader | Not timed alone |
| A member without a leader searches for one twice a second, instead of ten times | About 110 fewer requests a second from each node, by calculation. It is not in the table. |

## Next steps

- Measure on a quiet machine, and after ten minutes of load. The controller then replays up to 10,000 entries, and 368 took 0.3 s of CPU. It could take a snapshot sooner while its state is small.
- Each shard's log of up to 16 MiB is checksummed by `LogRecovery`, and again by Ratis in plain Java.
- The gateway spends a tenth of the start on requests that it can only refuse.
