# `send --follow` missed a truncation, skipped lines, and saved a name that nobody wrote

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** The log was emptied during an outage and grew past its old length. 1,500 lines were lost, and the
end of one became a link.

**Cause:** A truncation was known only by the file being shorter than the place in it.

**Fix:** `LogFile` checks a fingerprint of the content after every read. When that fails, reading goes on in the
copy, and then from the start of the new content. What no copy has is reported, and so is each half of a line that
was cut, which is not sent.

**Test:** `LogReaderTest.emptiedLogThatHasGrownPastItsOldLengthIsReadFromItsCopyAndItsStart`,
`linesThatAreDestroyedUnreadAreReported` and `neitherHalfOfALineThatARotationCutIsSent`. These replace
`GrowingFileTest`, whose class is gone.
