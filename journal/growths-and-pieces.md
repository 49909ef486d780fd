# Stages keep the addresses of new names

- **Decision:** With homes, the ring has the same `Stage` as without. A window sends it growths, pieces and joins. The stage keeps their addresses, and members and listings are read from stages, not from an index beside the names.
- **Stands:** yes.
- **Evidence:** The result was measured alone, on a busy machine. The rivals were reasoned.
- **Repeat it:** `ShapeTest`, which holds every question to a naive model, with and without homes and a base.

## The problem

Once names have homes, the builder must do nothing for each name. Yet someone must know every group's size and id, its members and its spanning tree, as of any recent watermark.

A *growth* is a window's new names whose parents lead to one known set. A *piece* is a tree of new names that touch nothing known.

## The design

- **A growth is a block without a label,** joined to its set at once. So the list of members, the undo log of sizes, the journal and the stage's file all work as before.
- **A piece is not a block** until something joins or grows it. The builder copies a window's pieces as bytes, and adds their counts to the histogram.
- **A growth never renames its set,** so labels stay good in the shards' caches. The group's id, its smallest fingerprint, is therefore an attribute (`SetIds`). It takes room only where it differs from the label.
- **A piece and a group of the base are one case for a reader:** a set that no earlier stage made (`GroupMemberRange.WholeSet`).
- **A path** crosses the stage that joined its ends' first sets. If one end was born after that join, the path steps to that end's parent instead (`HopFinder`).
- **Every format was only extended,** so the files of 0.2 still open, and a forest without homes pays nothing on disk.

The model had *grafts*, and builders that overflow. The head now seals a stage only between rounds, and leaves wait for their hub's label, so neither was built.

## What it costs

One thread passed 200 windows of 8,000 links through a builder, and exported it. These are two warm runs of a scratch program, with consecutive addresses.

| A window has | The builder's ns a link | Bytes a link in the ring | In the stage's file |
|---|--:|--:|--:|
| 8 growths of 1,000 names | 3.2, 3.7 | 1.05 | 1.02 |
| 2,000 growths of 4 | 35, 41 | 12.2 | 4.7 |
| 8,000 growths of 1 | 157, 160 | 45 | 15.9 |
| 8,000 new pairs | 10, 15 | 19.3 | 19.4 |

So a set costs about 150 ns in each window that touches it, and a name about 3. The roofline for a set is two cache misses and 16 bytes of journal, or about 40 ns with prefetching.
At five million links a second, the second row takes a fifth of the builder's core, and the third row four fifths.

## Options that lost

| Option | Why not |
|---|---|
| An index by first set beside each name run, as the base has | It sorts every name a second time, at about 300 ns, and again in each merge. Addresses lose their order, so they take 5 bytes in place of 1. A small group's members would be in every partition, and the memtables would need the index too. Its one gain, that merging gathers a slowly growing group, [came more cheaply](many-stages.md). |
| A growth as a labelled piece and a join | It needs no ids. But each growth would get a directory record, and each new smallest name would rename the set. |
| Pieces without their labels | That saves 16 of their 19 bytes. But a listing must look each candidate up in later stages, and would first have to fetch its links. |
| A new class of stage without a journal | Members, paths, listings and the file would all exist twice. |

## Next

- A set takes a fixed 40 bytes in a bundle, so that sealed stages relabel in place. Most of that is redundant for a set that the builder has seen.
- Sealed stages do not drop a window's joins whose ends agree. The builder does.
- A request for pieces reads the stage's whole table of zones: 32 bytes for 128 pieces.
