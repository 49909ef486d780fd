# `send` saved the title of an edge list, and half of a line whose writer it could not see

**Found by:** an independent test of the senders.

**How it showed:** `Sales network` above addresses became a link, and so did a last line that was cut in its second name.

**Cause:** Only a node looked for the title, and it does not know which batch begins a file. Only open files showed a writer.

**Fix:** `send` refuses such a first line until `#` or `--columns src,dst` says what it is. It sends a last line without an end only once the file has been unchanged for 2 s, or for 30 s if it is another user's or on a network's file system. A writer that pauses for longer cannot be told from one that has finished.

**Test:** `UploaderTest`, in which `halfALineIsNotSentIfItsWriterPauses` is expected to fail.
