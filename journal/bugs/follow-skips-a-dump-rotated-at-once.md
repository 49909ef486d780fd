# `send --follow` skipped a dump that was rotated as soon as it was written

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to `send --follow`.

**How it showed:** A job wrote a sorted dump and ran logrotate at once, so the file came and went between two polls. Six of six such dumps were never sent, and nothing was said.

**Cause:** While the command runs, `AlikeFiles` compares a rotation only if a second file begins as it does. It sought that file among the recent rotations alone, and the earlier dump was older.

**Fix:** It seeks that file among all rotations, once for each rotation with a known head that it does not have open.

**Still open:** If no other such rotation is kept, the dump passes for the compressed or copied form of the last one. To tell, every rotation of every ordinary log would have to be unpacked. That has not been tried.

**Test:** `AlikeFilesTest.dumpThatComesAndGoesBetweenTwoPollsIsSent`. `dumpThatComesAndGoesIsSentThoughNoOtherIsKept` is expected to fail.

**Cost:** When a rotation is compressed, the heads of all rotations may be read once more. An edited rotation is [sent again](follow-repeats-a-changed-dump.md) also if the file that begins like it is old.
