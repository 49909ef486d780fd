# The documented rsyslog lost records in four ways

**Found by:** an independent test of shippers.

**How it showed:** A restart during an outage cost 5,000 of 5,200 records, five rotations about 20, and a batch of over 16 MiB all of its own. Behind an HTTP balancer, it dropped what it sent while no node was up.

**Cause:** The queue was only in memory, the renamed file was not read on, and batches had no limit in bytes. rsyslog also ignores the status of a reply.

**Fix:** The configuration saves its queue, reads `eve.json.1` and has `maxbytes`. The guide rules out HTTP balancers, since no node can shape their replies.

**Test:** The independent test's scripts, with rsyslog 8.2302. `RsyslogIT` shows only that the configuration works under backpressure.

**Cost:** rsyslog often sends a rotated file again. No setting avoided both that and the loss. These are single runs of 30,100 records through five rotations:

| Input | Lost | Links saved |
|---|---|---|
| A second input for `eve.json.1` | 0 | 50,292 |
| One pattern for both files (chosen) | 0 | 38,180 |
| That pattern, polled | 0 | 44,226 |
| `eve.json` alone, polled, with a writer that takes 0.5 s to reopen | 1,100 | 29,000 |

**What remains:** The batch that rsyslog is retrying when it stops. A queue on the action in place of the ruleset did not help: on disk it lost 47 records, and in memory with `saveOnShutdown` 101.
