# An export is a build without a generation

- **Decision:** An export runs the bulk build at one watermark's positions, with two other last steps. The feed that follows it is the stored links themselves.
- **Stands:** yes.
- **Evidence:** Exactness was tested on real processes, with a node killed during the build. The times are single runs on a busy machine. Nothing was run on S3 or in the simulation.
- **Repeat it:** `ExportAllIT`, which reads the files with DuckDB.

## The problem

Listing all groups page by page, under light ingest, mixed 180 watermarks. The forest cannot hold still, and it has addresses and no names.

## The options

| Option | Verdict |
|---|---|
| Look each name up in the directory, as of one retired stage | It needs an era to end at a watermark, and a random read for each name on each shard that has it. We estimate hours at full size, in the threads that rounds need. |
| Replace the forest, and read the new base's files | It costs a ring's catching up and three copies for nothing, and still needs a shuffle by address. |
| A next generation that never gets a ring | About 50 places ask for the next generation. Each would have had to know that this one is not to take over. |
| **A build with an id of its own** | Chosen. `Forests.builds()` gives the build's code a stand-in, and nothing else sees it. Retries, duplicates of slow tasks and a new controller's takeover came free. |

After the labels are known, each partition sends a name's group to the shard of a link that spells the name (`AddressTask`). That shard sorts the rows by position, and reads its links once more, in order (`ExportTask`).

The links are read through the serving generation's jobs and predicate, so mutes and views need no code. The build takes the next generation's memory, and so gives way to a job.

**Why attempts cannot mix.** A file's folder is named by the digest of all results before the last step. Two attempts with one digest write the same bytes. The manifest is written last, and only after the rows add up to the entities that the build counted.

## The feed

A cursor has the positions, and an aim. Without an aim, a reader that is slower than the sensors would never reach a watermark.

It expires if a job took effect after the export. Jobs leave the metadata once they are purged, and a tagging must not expire the main graph's cursors. So the metadata now also keeps the last job that was no tagging.
A generation's id would have been simpler to compare, but it also changes when a lost forest is rebuilt.

## Parquet

Apache's writer needs Hadoop, and `parquet-floor` adds 13 MB with imitations of Hadoop's classes. Three required columns need only plain pages, so `ParquetPart` uses Apache's structures (0.9 MB) and the zstd that we have.

## What it costs

Three unpinned nodes of 2 GB shared a machine whose load was about twice its cores. They had 20 million links with a few busy sources, and 6.05 million entities in one group. The times are the Python client's.

| | Seconds | CPU of all nodes, s | Bytes |
|---|--:|--:|--:|
| An export of 1,951 entities | 0.7 | 1.0 to 1.5 | 27,000 |
| All, as Parquet, first and third | 8.4 and 6.8 | 28.5 and 18.3 | 31.8 million |
| All, as CSV | 8.4 | 24.2 | 31.9 million |
| A cut that rebuilds the forest from the same links and a million more | 5.6 | 15.8 | |
| The feed of a million links, in pages of 10,000 | 4.6 and 4.1 | 6.0 and 4.3 | |

So one reader keeps up with about 230,000 links a second, which is eight times a large desk's usual rate. It falls behind in a scan, and catches up afterwards.

## What stands in the way

- An export does not start from the table of pairs, so it reads all links twice.
- Hourly jobs can keep an export at full size from ever ending. It then fails, and says so.
- A page asks its shards in turn, so on 64 nodes a reader that is up to date needs 64 round trips for each.
