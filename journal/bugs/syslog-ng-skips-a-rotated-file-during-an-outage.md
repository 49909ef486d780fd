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

**Later:** We tried other configurations against a stand-in for a node, with 60,200 records and two rotations during an outage.

| Source | Buffer | Missing | With a restart too |
|---|---|---|---|
| `file` | 1 MiB | 129 | 54,917 |
| `file` | 12 MB, with a `mem-buf-size` of 10 MB | 100 | 40,083 |
| `wildcard-file` over renamed files | None | 0, but 60,000 came twice | 0 |
| `wildcard-file` over files that the writer dates | None | 0 | 0 |

The guide now recommends the last, which `SyslogNgIT.losesNoDatedFileThroughAnOutageAndARestart` runs. For a log that is renamed, the bug is open.
