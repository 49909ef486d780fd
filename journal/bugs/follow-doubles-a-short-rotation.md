# After a restart, `send --follow` called a short file lost, and then sent it again

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** logrotate made names such as `app.1.log.gz`, and the command had stopped under 1 KiB into a file. 320 links were stored for 310 lines, after a false warning.

**Cause:** So short a file is known only under a rotation's name. Which names those are was learned from the earlier files, and they were sought after it.

**Fix:** If the file is not found, the earlier ones are sought, and then it is sought again.

**Test:** `MissedFilesTest.shortFileIsFoundByTheNamesThatEarlierOnesWereGiven`.
