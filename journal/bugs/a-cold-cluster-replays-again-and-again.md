# A cold cluster on starved machines replays again and again

- **The replays are gone, in two runs. A cold start is still slow.** No link was lost, and the runs that were checked gave no wrong answer.
- **Found by:** [scans on 64 machines](../where-the-time-goes.md), begun 40 s after a cluster was founded.
- **How it showed:** at 900,000 links a second over TLS, 0.3.1 gave no fresh answer for 220 s. Two builds of 0.4 had gaps of 33 s and of over 100 s. An hour earlier the same machines had got through such a start with a gap of 11 s.
  Some hosts by then stole a third to a half of their machine's time.
- **Cause, from the logs:** cold nodes are saturated by the compiler, handshakes and refused batches. One of them is silent for over a second, so a new ring epoch begins. Its replay saturates more nodes, and is abandoned before an era retires.
  Links keep arriving, so each replay is longer: 2, 10, 27 and 41 million links in one run, which took 10 to 25 s each.
- **Tried:** waiting 0.4 s longer before calls leave a silent node. It was not run from cold.
- **Fix:** a silent node no longer costs a ring epoch, since [standbys](../standby-homes.md) take over and the round is [done again](../redoing-rounds.md). Once a node is ready, its network's thread has as high a priority as HTTP's.
  [The same start on 64 machines](../stops-of-a-letter.md#a-cold-cluster) then had no replay, and a longest gap of 6 s. On another set the p99 was still 10 s in the second minute. Both were less starved than the first. Both copies of a partition falling silent together still cost a replay.
- **Test:** the simulation stalls nodes in the middle of rounds. No test has cold nodes under full load.
