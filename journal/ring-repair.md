# Repairing the ring, and filling it

- **Decision:** after any failure, every stage of the ring returns to one committed checkpoint.
- **Stands:** for repair. The part about a full ring is history, since [stages now retire](directory.md).
- **Evidence:** reasoned.
- **Repeat it:** `KillIT` and `bin/simulate 1 3000`.

## The problem

A stage's labels depend on the exact point at which each stage before it sealed. A replay can seal
elsewhere, and counting a link twice is a wrong answer. Any stage, any connection and the head can fail,
in a cut too. And a ring that fills must stop at an exact watermark.

## Options

| Option | Verdict |
|---|---|
| Repair each kind of failure on its own: commit each seal, reload only the lost stage, replay over a builder that has seen part of the stream | The least work at run time, but three protocols, and totals that must tolerate repeats |
| Send parcels again after a lost connection | Hides a reset, but not a crash, so it is a second mechanism beside the first |
| **One checkpoint for the whole ring, and set every stage back to it** | Chosen |

Only the last was built. Each parcel collects the length of every journal as it passes, so each one that
comes back is a consistent checkpoint for free. Seals need no commit of their own. Sealed stages are
already at the checkpoint and keep their memory; the builder reloads, but a lost stage has to reload in
any case and they do so side by side.

The cost was that one reset connection made the builder reload (`e272000`). It has since turned out that
[the builder need not go back](standby.md).

## A full ring

The plan had the head admit a watermark only if all of it was sure to fit. Sure means two blocks a
link, while ordinary traffic needs a tenth of one, so a ring would call itself full while nearly empty
whenever a large backlog arrived. Instead the ring overflows, and is set back to the last watermark that
came round. It uses all of its room, and needs no new mechanism.

## Pulling instead of pushing

Feeders were to push links at the head, under credits. With the head pulling ranges of positions, a
feeder has no state but caches, any copy of a shard can serve the next range, and a replay or a cut's rebuild is
the same request with other numbers. It costs one more round trip for each watermark.

## What failed

The first run with more than one stage stopped for good at the first seal (`e272000`). Parcels were numbered by the
head, and a stage that opened late waited for parcel 0. They are now also numbered hop by hop (`6751516`).

Repair was far slower than worked out. With stages of 20 million blocks and a scan that the ring was
already behind, fresh answers took 37 and 43 s to come back. Two causes were found by reading. Replay waited
for memory once for each block. And a ring that is behind let the shards have three quarters of its
speed, so that it needed four times its outage to catch up; that is now a quarter (`6e41657`). See
[the measurements](performance-0.1.md).
