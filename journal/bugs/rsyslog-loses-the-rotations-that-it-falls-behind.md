# rsyslog lost the rotations that it fell behind

**Found by:** an independent test of shippers.

**How it showed:** Of three rotations while rsyslog was stopped or frozen, one was never sent.

**Cause:** The documented pattern ended at `eve.json.1`.

**Fix:** It goes up to `eve.json.9`, and rsyslog keeps the state of a renamed file.

These are single runs of rsyslog 8.2302 into a file, with 15 rotations, of which three came during a stop. Runs with a freeze gave the same for the large files.

| Input | Lost of 28,000 | Sent | Lost of 56, in files of under 512 bytes |
|---|--:|--:|--:|
| Up to `.1` | 1,000 | 29,000 | 13 |
| Up to `.9` | 0 | 34,000 | 2 |
| That, with `deleteStateOnFileDelete="off"` (chosen) | 0 | 28,000 | 2 |
| That, polled | 0 | 28,000 | 4 |
| Files that the writer dates, and nothing renames | 0 | 28,000 | 0 |

**Test:** `RsyslogIT.losesNothingThatIsRotatedThreeTimesDuringAStop`. `losesNothingThatIsCompressedDuringAStop` is expected to fail.

**Cost:** One small state file stays for each rotation, and the first start sends the rotations that are there.

**What remains:** rsyslog reads no compressed file, and seems to take a tiny file for an earlier one with the same inode. No request shows a node that those records existed.
