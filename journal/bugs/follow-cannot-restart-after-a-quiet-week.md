# `--follow` could not restart once a quiet log's last lines were rotated away

**Found by:** an independent test of the sources and senders.

**How it showed:** It ended with 2, though it had sent every line.

**Cause:** Its place was always in the last file that had lines.

**Fix:** When the running command sees that file deleted, it stores the start of the later files as its place.

**Test:** `UnusualRotationsTest`.

**Cost:** Such a restart warns that it cannot rule out deleted rotations.
