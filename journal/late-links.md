# Late links in a side file

- **Decision:** a chunk's late links are packed apart, and stored in a small side file of their segment. A purge rewrites only that file, unless the main file loses a link.
- **Stands:** yes.
- **Evidence:** before and after, in single runs on a busy machine with a warm page cache. The rivals were only reasoned about.
- **Repeat it:** start the nodes with `RINGSTREAM_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.io.ringstream.shard.ReplicaPurge=debug`, load `Desk`, cut its oldest week, and read the line "is purged through job" in a node's log. `SideFileTest` checks the behaviour.

## The problem

On `Desk`, one link in a thousand arrives up to 30 days late. So the weekly cut takes a few links out of every segment, and out of about half of all chunks.
Version 0.2.1 wrote every surviving byte again. `purged` promises that no disk holds a dropped link, so a list of deleted positions is not enough.

The least that a purge must do is to unpack the chunks that it drops, since any link may have the tag that spares it. At 35 ns a link, that is 2 s for the 57 million of this test.

## Options

| Option | Why not, or why |
|---|---|
| Give late links segments and positions of their own | A trial rewrote 0.13% of the bytes. But the forest's addresses, retries and cursors rely on a link's position. |
| Overwrite a late link in place | It dirties a 4 KiB page in every other 10 KB chunk, and files would no longer be immutable. |
| Split each chunk at the replicas | Three replicas would each unpack and pack again: about 320 ns a link in all. |
| **Split it where it is first packed** | The gateway packs it once anyway. Replicas only slice and join bytes. |

## How it works

- A link is *late* if it is six hours older than the median of seven rows of its chunk. If at most one row in 16 is, the chunk is packed as two ordinary chunks and a list of rows (`model.SplitChunk`). Readers get the same rows in the same order.
- A whole chunk is late if it is six hours older than most of the last 31. That is a sensor's backlog, which `Desk` does not have.
- The side file has the format of a segment, and is replaced by one rename. The main file's footer has its own time range, so a cut by time does not read it.
- A chunk in the side file can also *override* the main file's. A tagging writes there, until the side file has a tenth of the main file's size. A cut that drops any link of the main file rewrites both, so no old copy stays.
- The two files are one unit. Damage to either makes the whole segment a gap, and the main file is never read alone.
- Segments of earlier releases are converted once, newest first, in a tenth of each replica's time. A purge that comes sooner converts those that it rewrites.
- A purge works in steps of about 20 ms, and a costly predicate gives way within a chunk. Compaction and the scrub go on between the steps.
  On a busy core it rests as the indexer does, unless the disk is short of room. That was added after the measurements below, and its effect has not been measured.

## Results

One node of 2 GB with 300 million links of `Desk`. The cut drops the oldest 7 of 37 days, except tagged links. Both versions dropped 56,804,609.
The new version opened the folder that 0.2.1 had written, and converted it first.

| | 0.2.1 | Now | Now, the next week's cut |
|---|--:|--:|--:|
| Links before | 300 M | 300 M | 243 M |
| Segments that survive | 2,469 MB | 2,477 MB | 1,897 MB |
| Segments written | 2,469 MB, 100% | 34 MB, **1.4%** | 23 MB, **1.2%** |
| From `done` to `purged`, with [the index](index-purge.md) | 394 s | 36 s | 21 s |
| CPU, with the index | 310 s | 32 s | 16 s |

The segments alone took 62 s of that CPU in 0.2.1. Their share was not timed apart afterwards. The conversion took 62 s of CPU too, once.

A tagging of 123 links among 243 million wrote 2.7 MB, where 0.2.1 had written 536 MB for 386 links. **It still took 20 s,** because a predicate about names unpacks every chunk.

What it costs elsewhere, in ns a link, on `Desk`, where nearly every chunk is split. Each is the best of 25 rounds over 1.5 million links.

| | Pack | Unpack | Append | Read in order | Read one chunk | Bytes |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.1 | 73 | 35 | 6.6 | 3.6 | 6.5 | 10.18 |
| Now | 83 | 42 | 10.0 | 6.0 | 17.9 | 10.24 |

## Wrong guesses

- A side file looked too small to need a cached index or blocks of its own size. But reading one chunk then verified some 50 frames before its own. With 1 KiB blocks and the cache, the 17.9 above became 13.9, in a run in which all else was a fifth slower.

## Next

- Let the index name the chunks that a predicate about entities can touch.
- A summary of each chunk's tags would let a cut drop 97% of the old chunks unread.
- Unpack the part on time into arrays with room for the late rows, which would save a copy.
- A chunk with many late links goes to the side file whole, or stays in the main file if most chunks are like it. Such traffic is purged as slowly as before.
