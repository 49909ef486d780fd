# One shard of full size

- **Decision:** none. This page measures one node with its share of 93 billion links.
- **Stands:** yes.
- **Evidence:** measured, in single runs. The machine's load was 70 to 160 on 32 cores, which appear to be hyperthreads. Answers were not compared with an oracle, but the first cut dropped exactly the 274,643,882 links that the generator had counted.
- **Repeat it:** as below. The loader and the script are not part of the project.

## Method

One node took 1.45 billion links of `Desk`, with 120 million entities, in 23 minutes. For that alone it had 16 GB, eight cores, a larger cache, and extra threads for the index.
Its folder had 15 GB of links, 5.6 of index, 3.2 of pair counts and 8.9 of staged forest.

It then ran unmodified with `--memory 2g --pin C`, in a memory cgroup of 2 GB, which includes the page cache. Its files were evicted from that cache before each start.
The disk was virtual, so its host may have cached them. No links arrived meanwhile. One node has no network and makes no copies, and a node of a cluster purges three replicas.

## Jobs

| | Links, billions | Took | Target | Read, GB | Written, GB |
|---|--:|--:|--:|--:|--:|
| A restart, to a fresh answer | 1.45 | 9.7 s | | | |
| The weekly cut | 1.45 | **11.8 min** | 15 min | 69 | 48 |
| Its purge | | **105 s** | 60 s | 19 | 0.5 |
| Muting a hub of 6.5 million links, with homes from here on | 1.18 | **11.6 min** | 20 min | 64 | 48 |
| The next week's cut | 1.18 | 8.7 min | | 57 | 40 |
| Its purge, [reading only side files](index-purge.md) | | **74 s** | 60 s | 4 | 0.3 |
| Tagging 111 links of one host | 0.90 | 167 s | | 80 | 0 |

Each purge rewrote about 2% of the segments and index that survived. The second used 46 s of CPU. Resident memory peaked at 1.4 GiB.

The first cut took 337 s to contract, 116 to settle, 159 for five rounds, the core and the labels, and 92 to scatter and write. Its spill files were seen at 13 GB.
The build's thread worked for 574 s, and waited 77 s for the core. System calls had 19% of its time, hashing 9%, zstd 8%, and misses in the cache of sets 7%.

Two smaller stores were cut without a cgroup, under a like load.

| | Took | Target |
|---|--:|--:|
| The first 300 million of those links | **203 s,** and 38 s to purge | 120 s, and 60 s |
| 100 million links of `Sprawl`, with `forest-memory = 136m` | **162 s,** a pace of 39 minutes a shard | 30 minutes |

`Sprawl` spent half of that in joining, and its three rounds got cheaper only slowly.

## Questions

Each cell has the median and the slowest time for a first page, in seconds. The node had just started, with 1.18 billion links.

| Entities | `connected` | Members | Neighbours | Links | Search |
|---|---|---|---|---|---|
| 20 members of sites' groups | 0.01, 0.02 | 0.23, 0.25 | 0.07, 0.51 | 0.02, 0.10 | 0.02, 0.08 |
| 15 random hosts | 0.01, 0.02 | 0.12, 0.27 | 0.06, 0.18 | 0.02, 0.03 | 0.01, 0.04 |
| 15 hosts, drawn by their traffic | 0.01, 0.01 | 0.14, 0.29 | 0.24, 1.19 | 0.02, 0.04 | 0.02, 0.06 |
| Five fairly busy hosts | 0.01, 0.01 | 0.14, 0.36 | 0.74, 1.56 | 0.01, 0.03 | 0.01, 0.02 |
| The busiest | 0.01 | 0.17 | 0.55 | 0.01 | 0.02 |

The summary, a group and the histogram took at most 0.02 s, the largest groups 0.13, a tree 0.21, and a reach of two hops 0.33. Hubs took 1.3 s, paths 0.6 to 2.1, and the busiest host's oldest links 1.2.

With all 1.45 billion links, the index still had 270 unmerged files, and scans did not yet read ahead. Neighbours then took **up to 2.7 s** in the first row, **3.7 s** for the fairly busy, and 0.58 s for the busiest.

## What it showed

- A purge deletes the counts of late links. Until they were written again, the busiest host's neighbours and oldest links took 12.5 s each, because they read its chunks from the main files.
  They now read the side files. But with those counts deleted by hand, **its neighbours still took 11 s,** just after a start and beside other upkeep. Half of the counts were back by then.
- Fairly busy hosts needed [more counts, and reads ahead](busy-entities.md).
- While links arrive as fast as one thread indexes them, merges get 3% of its time. The index had 2,000 files after 270 million links.

## Next

- The tagging read eight times the size of the segments. The cause is unknown; the disk's read-ahead was 8 MB. The index could name the few chunks that it needs.
- Filter the counts of late links, instead of deleting them.
- A purge unpacks every chunk that it drops, to look for tags. A summary of each chunk's tags would spare that.
