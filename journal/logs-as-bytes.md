# Reading a log's JSON as bytes

- **Decision:** One pass over a record's bytes picks out the schema's fields, and leaves all that is doubtful to Jackson. Names are not remembered within a batch.
- **Stands:** yes.
- **Evidence:** Rivals measured, on a busy machine. Every variant packed the same bytes.
- **Repeat it:** `harness.bench.FormatBenchmark` has the made-up records. `JsonFieldScannerTest` compares the two readers, with `-Dscanner.records=3000000` for a longer run.

## The problem

A record of Zeek or ECS cost a cluster about 11 µs, and more than half of that was parsing. Each record was passed three times: to find its end, to check its UTF-8, and by Jackson, which made a string of every key.

## What was tried

These are a thread's CPU from a body's bytes to packed chunks, in ns a record. Each cell has three runs, with the variants side by side, and each run is the median of seven rounds.
The made-up records have two new addresses each, as in a scan. The others are public samples: MITRE's APT29 evaluation from the Open Threat Research Forge, and Suricata's from the CCDCOE's course.

| Records | Before | With the scanner | And a leaner wrapper |
|---|---|---|---|
| Zeek, made up, 405 bytes | 4,063; 3,899; 3,376 | 2,415; 2,595; 2,563 | The same |
| ECS, made up, 385 bytes | 4,552; 4,703; 4,544 | 3,173; 3,295; 3,294 | The same |
| Zeek's sample, 581 bytes | 3,804; 3,660; 3,599 | 1,975; 2,080; 2,045 | The same |
| Suricata's sample, 714 bytes | 4,892; 4,783; 4,713 | 2,727; 2,876; 2,810 | The same |
| Windows' sample, 2,107 bytes | 12,540; 12,196; 12,023 | 6,857; 8,143; 8,119 | The same |
| Zeek in a bulk request | 13,197; 12,999; 11,373 | 9,721; 10,769; 10,698 | 8,726; 8,649; 7,322 |
| ECS in a bulk request | 13,791; 13,575; 13,314 | 10,011; 11,169; 11,058 | 9,528; 9,019; 9,101 |

**The scanner** (`JsonFieldScanner`) gains a quarter to nearly a half. It checks the grammar of what it skips too, so it takes no record that Jackson would refuse. The splitter and its messages are shared.
Three million random records, half of them damaged, gave no difference between the two.

**The wrapper.** An agent's event is parsed to see whether it wraps another, again to find its format, and a third time for its links. The first pass now uses the scanner, and the second runs once and makes no strings of values.

**Normalizing each distinct address once a batch lost.** It is in `experiments/logs`.

| With a site on the token | Neither | Remembering 4,096 addresses | Parsing an address once, and by hand |
|---|---|---|---|
| Zeek, made up | 3,164; 3,072; 3,078 | 3,776; 3,468; 3,472 | 2,801; 2,808; 2,521 |
| Zeek's sample | 2,387; 2,300; 2,301 | 2,130; 1,991; 2,021 | 2,224; 2,178; 2,165 |
| Suricata's sample | 2,982; 2,913; 2,950 | 2,836; 2,501; 2,658 | 2,730; 2,781; 2,701 |

A lookup costs about what normalizing does. The table gains a tenth on samples with few hosts, and loses 13 to 19% in a scan, which is when the CPU matters. The real cost was that the test for a private address parsed it again with a general parser.

## What stands in the way

Finding every quote takes about 0.5 ns a byte, or 200 ns for Zeek's record, and packing its link about 400. So the made-up record is four times its roofline, and its profile is flat:
the scanner has 32%, the names' rules 14%, packing 15%, the choice of the record's kind up to 6%, and the checks of UTF-8 and of the time 4% each. More would need rules that work on bytes, which means a second copy of each.

**A bulk request still costs three times a plain one,** and that is how Beats send. Finding the format is 22% of it and opening the wrapper 16%. One schema for the wrapper and the detector together would save most of the first.
