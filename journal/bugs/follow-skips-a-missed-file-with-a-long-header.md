# `send --follow` skipped a missed file under a CSV header of over 4 KiB

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** With 250 columns, the middle one of three files was never sent, and nothing was said.

**Cause:** A file was known by its first 4,096 bytes, which were the same in all.

**Fix:** The bytes that identify a file reach at least 2 KiB past its comments and its first line.

Files whose first records are the same too were [a bug of their own](follow-skips-a-missed-dump.md).

**Test:** `FollowModelTest`, in which a third of the logs have such a header.
