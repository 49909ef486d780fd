# `send --follow` skips a rotation such as `app.1.log` in silence after an empty start (open)

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

- **Found by:** an independent test of the clients
- **How it showed:** The command was started on an empty `app.log`, and stopped. logrotate ran with `extension .log`, `copytruncate` and `compress`. After the next start, 100 of 200 records were stored, and nothing was said. Without `extension`, all were.
- **Cause:** `app.1.log` may be another log's name, so it counts as a rotation only once a known file has turned up under such a name. An empty file is known only by its inode, and `FileFinder.isEmptyFileLost` takes a log with the same inode for one that was not rotated. By our reading, renames do the same if the file system gives the inode out again.
- **Fix:** None yet. Sending such files would send a neighbour's log. A warning of every newer file with the log's stem is left to try, and would be false beside such a neighbour.
- **Way round:** Name the rotations with `--rotated`.
- **Test:** `RotatedFilesTest.rotationWithAnExtensionAfterAnEmptyStartIsSentOrReported` is expected to fail.
