# Segments: small batches, and files that change under readers

- **Decision:** a shard stores chunks as they arrive, and packs again only those of under 256 links.
- **Stands:** yes.
- **Evidence:** rivals measured, in single runs.
- **Repeat it:** no command repeats the figures. `LinkStoreTest` checks the behaviour.

## The problem

A shard stores each chunk exactly as the gateway packed it, so saving costs a copy and a checksum.
But a chunk has its own dictionary, and a sensor that sends 20 links at a time pays for the same
names again and again. The aim is 12 bytes a link.

## What was measured

Two million made-up links: 1,000 offices of very unequal size, one sensor a batch, skewed hosts,
accounts and domains, one link in twenty to a random new domain. Bytes a link, whole files, one run
on a shared machine:

| Links a batch | As saved | Repacked to 4,096 links a chunk | To 1,024 |
|---|---|---|---|
| 20 | 21.5 | 13.0 | 14.0 |
| 100 | 13.0 | 11.6 | 12.5 |
| 300 | 10.8 | 10.5 | 11.2 |
| 500 | 10.1 | 10.3 | 10.7 |
| 1,000 | 9.3 | 9.6 | 10.0 |

The guess was that fuller chunks are always smaller, and the first threshold for repacking was 512
links (`43913f1`). That was wrong: from about 300 links on there is next to nothing to gain, and at 500 it loses.
Probably this is because neighbouring batches come from different offices and share few names. Only
chunks under 256 links are repacked now (`4018577`), so batches of 1,000 stay at 9.3 and are never written twice.
Batches of 20 still miss the aim by a byte.

Repacking costs 0.4 to 0.8 µs a link, once. It also makes one link dearer to fetch, since its whole
chunk is unpacked: about 0.3 ms, against 20 µs before, and 60 µs in a chunk of 1,000.

Appending and committing a batch of 20 took 0.4 to 1.1 µs, and reading the last chunk 4 to 9 µs.
Opening 5,000 segments took under 0.1 s with a warm page cache; a cold disk was not measured.

## Choices made by reasoning, not measured against another

- **The index has an entry for each 16 KB, not each chunk.** An 8 MB segment of 20-link batches has
  about 20,000 chunks, and about 500 blocks.
- **Each read opens its own descriptor**, which is included in the times above. Java closes a channel
  when a thread using it is interrupted, so a shared one would let any reader stop the writer.
- **A replacement is a new file with a higher serial**, and the old ones are deleted afterwards. Purge
  and merge are then one operation with one rule for recovery: where files overlap, the newest wins.
- **A merge may cross the last snapshot's end.** Opening therefore trims such a segment. Deleting it,
  like the others beyond the end, would lose links that the log no longer holds.
- **Tiny segments merge only if the result is half as large again as the largest of them.** Without
  that rule each new scrap has its neighbour written again.

## Whether the tests can fail

Six bugs were planted: no trimming, the oldest file winning, no truncation of an abandoned batch, no
check of a chunk's place, no growth rule, and no clipping when a merge lands in the middle of a read.
The tests caught five. The last needs timing that the concurrent test did not hit, and now has a test
of its own.

## Limits

- A scrub reads through the page cache, so it sees the disk's damage only once the pages are evicted.
- One bad bit costs the whole segment, until another copy refills it. Until then the file is kept as
  `*.damaged`, and no cut is reported as purged. At first a replica decided when it opened whether it was the only copy, and
  kept or deleted such files for good. That was wrong both after a cluster had grown (dropped names stayed on disk) and after
  it had shrunk (the last copy was deleted). The gap itself now decides, so nothing needs to know how many copies there are.
