# A line that is like the one before is read without its keys

- **Decision:** `FastLinkParser` compares a line with the last one that it read in full, around the two names and the time. If the rest is equal, the link copies the last one's other columns.
- **Stands:** yes.
- **Evidence:** before and after, in turns on one core of a busy machine. The chunks were the same.
- **Repeat it:** `FormatBenchmark` is similar. `FastLinkParserTest` compares the outcome with Jackson's on damaged lines.

## The problem, and the roofline

Parsing and packing took about 290 ns a link. Finding the quotes needs 60, and compressing 90, so the roofline is near 180 with the two names' hashes.
Nearly every line of a batch repeats the keys, the sensor, the tags and the kind of the one before, and each was read and looked up again.

## Results

These are medians of 31 passes over 300 batches, in ns a link, for three runs.

| | Before | After |
|---|---|---|
| Desk traffic | 288, 287, 271 | 249, 233, 227 |
| A scan | 283, 301, 385 | 234, 251, 321 |
| Another sensor on every line | 321, 359, 372 | 339, 370, 384 |

That is about 1% of all that a link costs. The figures include reading the first eight digits of a time at once, which was not timed apart.

- The model stays where it is in the buffer, so nothing is copied, and it ends with each run of lines.
- At first the last row lost about 15%. After each further miss the model is now tried more seldom.
- A prototype also replaced the hash of the names' dictionary with a cheaper one of its own. That was not taken: senders choose the names, and nobody has studied that hash.
