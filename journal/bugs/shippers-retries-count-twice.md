# A batch that a shipper retries counts twice

**Found by:** the project's own test of syslog-ng. It is open.

**How it shows:** After a lost reply or a 503, the records of that batch are stored twice. No group changes.

**Cause:** The cluster knows a retry by a producer and a sequence, and shippers send neither.

**What was tried,** with syslog-ng 3.38:

- A sequence in a header. `${SEQNUM}` is sent as those very characters, as headers are not templates.
- The body's hash as the key. A retry is cut anew: a batch of 67 records came again within one of 134. Also, the
  interface promises that a batch without the headers counts each time, and two equal batches may both be real.
- A key for each record would need an index of every saved link in the shard's write path, and logs have equal records too.

Writing to Kafka or to a file, and sending from there with `kafka` or `send --follow`, counts the cluster's retries once.

**Test:** `SyslogNgIT.aBatchWhoseReplyIsLostCountsOnce` is expected to fail.

**After a week,** a retry with a producer and a sequence counts twice too. A producer's name carries no time, so a forgotten one looks like a new one, which must be accepted.
Remembering all would take [0.84 GB on each of four nodes for every week](../producers-on-disk.md), and no cut could free it. `send --follow` and `kafka` refuse to repeat so old a batch.
`ProducerDedupTableTest.aRetryAfterAMonthIsNotSavedAgain` is expected to fail.
