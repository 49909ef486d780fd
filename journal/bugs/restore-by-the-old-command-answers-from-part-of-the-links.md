# A restore by an earlier command answered from part of the links

**Found by:** the developer who fixed it for the new command.

**How it showed:** With the command of 0.3.0, the cluster answered while pages were arriving, and after the command had broken off.

**Cause:** That protocol has a beginning, but neither a count of links nor an end.

**Fix:** `PUT /v1/restore/backup` is refused, with the remedy. Taking the command's last question for the end would let any other question end it too.

**Test:** `OpenApiTest.everyExampleSucceedsWithTheReplyDescribed`.

**Cost:** Earlier commands cannot restore a plain folder into this version, and `Backups.beginRestore` is gone from the Java library.
