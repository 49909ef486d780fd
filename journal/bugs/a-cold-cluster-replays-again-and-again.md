# A cold cluster on starved machines replays again and again

- **Open.** No link was lost, and the runs that were checked gave no wrong answer.
- **Found by:** [scans on 64 machines](../where-the-time-goes.md), begun 40 s after a cluster was founded.
- **How it showed:** at 900,000 links a second over TLS, 0.3.1 gave no fresh answer for 220 s. Two builds of 0.4 had gaps of 33 s and of over 100 s. An hour earlier the same machines had got through such a start with a gap of 11 s.
  Some hosts by then stole a third to a half of their machine's time.
- **Cause, from the logs:** cold nodes are saturated by the compiler, handshakes and refused batches. One of them is silent for over a second, so a new ring epoch begins. Its replay saturates more nodes, and is abandoned before an era retires.
  Links keep arriving, so each replay is longer: 2, 10, 27 and 41 million links in one run, which took 10 to 25 s each.
- **Tried:** waiting 0.4 s longer before calls leave a silent node. It was not run from cold.
- **Ideas:** count any received byte as a sign of life. Let the network's thread go before HTTP's, since it waited for its core a quarter of the time. Give senders no credit while a replay is far behind. [Rounds that can be done again](../replay-length.md) would end the replays themselves.
- **Test:** none yet. It needs nodes that are paused by fits under full load.
