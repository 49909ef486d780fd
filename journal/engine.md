# Which engine replicates the logs

- **Decision:** Apache Ratis replicates the logs, over our own connections.
- **Stands:** yes.
- **Evidence:** rivals measured, in programs that were not committed.
- **Repeat it:** no command repeats the figures. `RatisLogTest` checks the behaviour.

## The problem

Links and watermarks need three synced copies, with a new leader within seconds, on nodes of one core
and as little as 1 GB, and with nothing else to install.

## Options

Measured before the build, on three nodes of one core, with synced entries of 16 to 256 KB:

| | Most MB/s | p99 at 30 MB/s | Silence after the leader is killed |
|---|---|---|---|
| **Apache Ratis 3.3.0, submitted on the leader's own server** | 179–189 | 6–7 ms | 1.2–2.0 s |
| Ratis through its client | 133–146 | 15–18 ms | |
| Kafka 4.4, one partition | 66–91 | 21–25 ms | 10–14 s; tuned, 1.5–2.2 s |
| BookKeeper 4.18, plus ZooKeeper | 163–230 | 18–40 ms | not measured |

Those trials were not committed. Ratis is the only one that embeds. Its cost is by the entry, so a leader appends
one entry at a time, with all that has arrived meanwhile (see [cost-of-a-link.md](cost-of-a-link.md)).

## Ratis without gRPC

Those figures were over gRPC. Ringstream carries Ratis's four messages over its own connections
instead (`RatisTransport`). The reason was not speed, and the two were not timed against each other:

- Probation ([old-disks.md](old-disks.md)) has to hold back a vote on the *candidate's* side until it
  has asked the others. A server interceptor cannot do that.
- There is one port, one TLS set-up and one failure detector, and no second Netty in a 1 GB node.
- With no ports of its own, each group can have its own Ratis server, and be closed or set aside alone.

The cost is Ratis's plain appender, which has one request under way for each follower. With one entry
at a time that loses nothing, until the round trip is tens of milliseconds.

## Snapshots hold no links

The plan was to move segments when Ratis says that a follower needs a snapshot. But a damaged segment
needs the same transfer with no snapshot involved. So a snapshot only says where the links end, the
follower is left with a gap, and one piece of code fills gaps. The copy is not `complete` until then.

## Traps that we met

- Group id zero is reserved, which shard 0 found out at the first start.
- Ratis deletes only closed log files, and closes one only when it is full. A purge must get dropped
  links out of the log, so it overfills the file with zeros. The first version (`e272000`) sent fillers of 1 MB
  until the file rolled, and the last of them stayed behind: a test's cluster grew from 15 MB to 31 MB
  by being purged. Now one filler larger than a file is followed by a one-byte entry, which rolls it (`6751516`).
- It never syncs a folder. `RatisStateMachine.syncLogFolder` does, before anything is acknowledged.
- Its snapshot storage prefers any snapshot with an MD5 file to a newer one without. A copy that had
  once been sent a snapshot went back to it at its next start, found that its log no longer reached that
  far, and spun for ever. It took a wipe and then a restart of everything to show. Hence `SnapshotStore` (`a4f580c`).
- An unknown setting is ignored. We misspelt the one that stops it logging each commit index, and found
  out from a hex dump.
- Two appends that overlap on a follower fail, and it chains every later append to the failed one. After
  a partition healed, one copy refused everything for good while its heartbeats said that all was well.
  Calls are now taken one at a time, and a copy that stays behind its leader is not counted as complete (`d44ab55`).
- A leader that commits its own removal closes its server under a lock that its workers need. The main
  loop waited on that too, and the node hung while still leading control. A leader now hands over first,
  the main loop never calls Ratis where it can block, and a watchdog stops a node that hangs regardless.
