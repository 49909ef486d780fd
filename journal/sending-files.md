# Sending files

- **Decision:** `send` only finds where records end, and the nodes parse them.
- **Stands:** yes.
- **Evidence:** reasoned, with one measurement.
- **Repeat it:** no command repeats the figures. `SplitterTest` checks the behaviour.

**The problem.** A file is larger than a batch, a batch from the middle of a Zeek log does not say
what its columns are, and a node's error counts lines within the batch, which means nothing to
the person who has the file.

**Chosen: split, but do not parse.** `send` only finds where records end, and nodes parse, so a file
means the same from `send` as from any shipper. JSON is followed just far enough to know its depth;
an array around the records is overwritten with spaces, which keeps every line where it was. A line
that was cut short would leave the depth wrong for ever, so a `{` that opens a line starts afresh
unless a value is due there. Header lines are put before every batch. Parsing in the command and
sending links was not tried.

**Measured.** 3,000,000 short links (143 MB) went from a file through the real gateway in 1.9 s,
with a stand-in behind it that only kept them in memory. One run, loopback, several cores.

**What failed.** To recognise a format, the first version (`d63cc31`) read until the input paused at
the end of a line. A growing log may pause in the middle of one for as long as it likes, and
`--follow` sent nothing; a test on real processes found it. Now the whole lines so far are judged
(`802f413`).

**Folders.** Any line with a comma can pass for CSV, and any two words for an edge, so in a folder
those two formats are never guessed: a README must not end up in the graph.

**Not chosen: remembering files.** A run is one producer, so its retries count once, but a file sent
again counts twice. When a run stops early it says which lines were not saved.
