# `send --follow` can open a later file in place of the one that it listed (open)

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** `FollowModelTest` with `-Dfollow.seeds=1000`. It has not been seen on real processes.

**How it showed:** Several rotations with compression came between a listing and the opening of a listed file. Seed 349 lost a line without a warning, which depends on how the file system uses inodes again.
Dumps can be [repeated](follow-skips-a-missed-dump.md) in this way. Seed 533 warns that an emptied log has no copy, and has not been examined.

**Cause:** `LogFolder.open` checks only that the name still has the listed inode. Compression frees that inode, and a later rotation can get both.

**Still open:** No fix has been tried. Comparing the opened file's head with the listed one would do for ordinary logs, but not for dumps.

**Test:** `MissedFilesTest.missedFileIsSentThoughAnotherTakesItsNameAndInodeAsItIsOpened` is expected to fail.
