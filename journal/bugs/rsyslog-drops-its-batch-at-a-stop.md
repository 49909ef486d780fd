# The documented rsyslog dropped the batch that it was retrying when it was stopped

**Found by:** an independent test of shippers.

**How it showed:** 100 of 3,000 records were missing after a stop during an outage.

**Cause:** rsyslog 8.2302 marks a batch as done before it sends it, and gives up the sending a second after a stop. A queue on the action lost as many, and a disk queue alone 100 to 1,500.

**Fix:** The guide has a disk queue, and a day for the action to complete. rsyslog then waits, and a kill leaves the batch on disk. Against a stand-in for a node, eight runs of up to 30,000 records lost and repeated none. Without `persistStateAfterSubmission`, nearly all came twice. It costs a slow stop during an outage, and a write to disk for each record.

**Test:** `RsyslogIT`.
