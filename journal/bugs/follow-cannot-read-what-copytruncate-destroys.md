# With `copytruncate`, `send --follow` can lose lines that are written between the copy and the truncation

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the senders. It is open, and no reader can fix it.

**How it showed:** A line that is written after logrotate has copied the log, and before it empties it, is in neither file.

**Proof:** Take two runs that differ only in that one has such a line, with the reader not scheduled from the copy to the
truncation. Afterwards the copy, the log, and their sizes and times are the same in both. inotify reports one merged
event, without content. So a reader does the same in both, and cannot send the line or know of it. A lease would block
the truncation, but cannot be had on a file that is open for writing.

**What is done:** All that the copy has is read from it, now also in another folder. Bytes that were seen and are not in
the copy are counted in a warning. So is the hole that a writer leaves if it does not append, which shows the exact loss.

**Test:** `RotatedFilesTest.copyInAnotherFolderIsReadAfterATruncation` and `holeOfAWriterThatDoesNotAppendShowsWhatATruncationDestroyed`.
`LogReaderTest.lineBetweenTheCopyAndTheTruncationIsSentOrReported` is expected to fail.
