# The slowest rounds

- **Decision:** None yet.
- **Stands:** yes.
- **Evidence:** The questions below are open.
- **Repeat it:** [experiments/critical-path](../experiments/critical-path/README.md).

## The questions

One machine cannot answer these. Its nodes share their pauses, its messages cross no network, and Linux refuses deadline scheduling to a pinned process. A smaller cluster has neither hubs nor the slowest of 64 machines.

1. In a scan of 900,000 links a second, what share of the slowest answers is due to G1's pauses, to starved machines, and to the controller?
2. [Real-time priority](stops-of-a-letter.md#real-time-gains-most-and-is-not-safe) took a third off a round, and stalled nodes. Does `SCHED_DEADLINE`, whose budget the kernel enforces, gain as much without the stalls?
3. What do shorter paces of the shards and the controller gain, and an earlier leaving out of a late node?
4. What are the figures for faster scans, for the mixed scan and for ordinary traffic?
