# Busy entities' links are counted ahead of the question

- **Decision:** for each window of 5.5 million positions, the replica that indexes stores how many links its busy names have with each neighbour.
- **Stands:** yes, and counting [has become a third cheaper](index-speed.md).
- **Evidence:** before and after, on one folder, on an overloaded machine. The rival designs were only reasoned about.
- **Repeat it:** `bin/bench index --nodes 1 --links 150M` asks such questions. The figures came from a separate script, and the first 150 million of 1.45 billion links of `Desk`.

## The problem

A neighbour's count is exact only once all the entity's links have been counted. The busiest host's first page took 7 s at a fifth of a full shard.
The target on a full shard is 1 s for 99% of entities, and 3 s for the busiest. Links, members and searches already took under 0.4 s, for busy and quiet entities alike.

## The roofline

On a full shard the busiest host has 13 million links, in 132,000 chunks of 10 KB. Unpacking a chunk takes about 45 µs, so no scan gets under 6 s, and the 1.4 GB
would not stay in the page cache. Stored counts need 263 windows of two files, and about five blocks of each file: some 2,600 small reads, or 0.3 s from an SSD.

## The options

| Option | Outcome |
|---|---|
| A faster scan | It cannot get under 6 s. |
| List rare neighbours first | The pages are promised in order of name, and the slow page would only come later. |
| Counts for all pairs | 7.2 bytes a link, [as measured before](index.md). |
| Counts inside the index runs | Copies would come free. But a new run is too short to tell who is busy, and every merge and filter would have to add up counts. |
| **Separate files for fixed windows** | Chosen. They are never merged, and reuse the format and life cycle of index runs. |

## How it works

- A name is busy if it is in enough chunks of a sample. The threshold moves until a window's pairs just fit its allowance, which also bounds the disk.
- A file is used only if no unpurged cut can touch its times, and every mute and the predicate depend only on the two names within those times.
  Otherwise that window is scanned, so answers stay exact.
- Late links are counted in a second file. A purge deletes the files whose times it may touch. For a weekly cut that is the main files of that week and
  most late files. Writing a late file again reads only the side files of its window.
- Links in order of time use the same paging and cache as neighbours. Segments are visited by their times, and skipped once they cannot make the page.

## Results

One node of 2 GB on one core, with 150 million links, all in the page cache. The machine's load was over 120 on 32 cores. Each figure is the range in ms of two or three
questions for 100 rows, each at a new watermark. The runs did not alternate. In the first, the index was still merging its runs on the same core, and the second
had other changes to the index, so the last host's gain is not this design's. The rows were the same before and after.

| First neighbours of | Before | After |
|---|--:|--:|
| The busiest host | 4,718–6,824 | 169–934 |
| The 78th host of the busiest site | 1,912–1,959 | 52–57 |
| Its 513th host | 472–574 | 512–787 |
| The first host of the sixth site | 1,041–1,270 | 1,005–1,221 |
| A host with 40 links | 130–149 | 28–78 |
| The busiest, where `dst` has a prefix | 5,062–6,067 | 282–1,752 |
| The busiest, after a time | 3,339–3,818 | 758–1,345 |
| The busiest, for one sensor | 4,120–4,711 | 4,628–5,044 |
| The same, with `approximate=true` | | 606–611 |

The busiest host's newest links took 33–58 ms. Its oldest took 634–1,371 ms, because late links make every segment a candidate.

Counting costs 0.3 µs and 0.53 bytes a link, beside 1.7 µs and 4.3 bytes for the index. Nearly half of that time is spent probing hash tables.
At first all three replicas counted. Now only the one that indexes does, since questions go there first. If it fails, busy entities are as slow as before until
its successor has counted, which projects to seven minutes.

## Several passes

The results above are for one pass, in which a window's pairs had to fit 21 MB. Hosts in under about 100 of its chunks were not counted. With 235 million links, and beside ingest, four of them took 2.5 s or more.
A profile of that scan was flat, with 26% in zstd, so no tuning could give the factor of five that a full shard needed.

Now a survey notes each busy name's links, and the range of names in each chunk. Each pass then counts as many names as fit, and reads only their chunks. Names that share chunks get near numbers, so on `Desk` a pass reads a few sites.
The passes may fill the memory five times. A name whose pairs alone do not fit is left out, and no longer spoils the window.

On `Desk` the threshold stays at its floor of 24 chunks, and fills the memory 3 to 4.5 times. **The price is 2.3 bytes a link instead of 0.53,** on one replica of three, and about 0.9 µs instead of 0.3.
On [a full shard](full-size.md), from a cold disk, the two hosts that had gained nothing took 0.2 and 0.6 s.

The slowest are now just under the threshold. They took 3.6 and 3.7 s, and 2.6 and 2.7 s after a cut had taken a fifth of the links. A scan now asks the disk for up to 64 chunks at once, which made the latter 1.6 and 1.2 s.

The simulation caught two mistakes. Names had moved to the end of the file, but a cursor cannot go back, so counts were too low. And a file listed sampled names that had no link within its times, so a purge missed them.

## Wrong guesses, and what is still weak

- I expected the threshold to settle near 30 chunks a window. The hosts that gained nothing are in over 100.
- A predicate or mute that reads `kind`, `sensor` or tags still scans. Adding the kind to a pair would serve the console's filter.
- A cut that is not about time deletes all the counts, even if it drops one link.
- A name with more neighbours in one window than fit in memory, about 180,000, is still scanned.
