# The documented syslog-ng configuration skipped a file that was rotated during an outage

**Found by:** an independent test of the clients.

**How it showed:** With the cluster down across two rotations, or one and a reload, 5,000 of 24,000 records were never sent.

**Cause:** The page called the file the buffer. But syslog-ng stays in the old file while it is held back, and then opens
only the one that has the log's name.

**Fix:** The configuration has a reliable `disk-buffer`, so reading goes on during an outage. Vector's has one too, but was not run.

**Test:** `SyslogNgIT.losesNothingWhenItsLogIsRotatedTwiceDuringAnOutage`. `losesNothingWhenItsBufferIsFullAcrossTwoRotations` is expected to fail.
One run of it, with buffers of 1 MiB, also lacked 25 records beyond the 100 of the skipped file. We did not find out why.

**Cost:** Up to 10 GiB of the sensor's disk for each worker. An outage that fills it can still lose a file. Lowering `workers`
strands the last worker's buffer, as an independent test showed, so the page no longer ties their number to the URLs.
