# Recording who sent each link, and when

- **Decision:** every chunk has columns for `kind`, `sender` and `received`. The gateway fills in the last two.
- **Stands:** yes.
- **Evidence:** before and after, on a busy machine; the alternatives were only reasoned about.
- **Repeat it:** `SensorTokensIT` and `UpgradeIT` for the behaviour, `PackedChunkTest` for the size, and
`FormatBenchmark` for the speed of parsing.

## The problem

In version 0.1 a sensor token could send links under another sensor's name, with any time, and with
the tag that cuts spare. Nothing stored told those links from real ones, so after a theft the choice was
to keep the forgeries or to delete the victim's links too.

## Where the fields go

| Option | Why not |
|---|---|
| One sender and time for each chunk | Leaders merge small batches from many senders into one chunk, and so does compaction. |
| A table from ranges of positions to senders | Purges, backups, restores and repairs would each have to carry a second structure. |
| Tags that the cluster adds | Cuts already treat tags as protection, and a time is no string. |
| **Columns** | Chosen. Every path that copies a link copies them, and a column with one value has width 0. |

`received` has whole seconds, so that in a merged chunk it is long runs of one byte.

The figures are for 40,960 links between random hosts, and for the real logs of a defence competition.
A throwaway program called `BodyParser.read` and `PackedChunk.unpack`. Times are the least CPU time of 300
rounds, in three runs on a machine that others were using, so they are rough.

| | Version 0.1 | Now |
|---|---|---|
| Bytes a link, one large batch | 9.26 | 9.27 |
| Bytes a link, merged batches of five | 9.38 | 9.40 |
| Bytes a link, eight kinds at random | 9.25 | 9.68 |
| Bytes a link, Zeek's `dns.log` | 3.15 | 3.21 |
| Parsing and packing, ns a link | 286 to 296 | 301 to 303 |
| Unpacking, ns a link | 51 to 52 | 54 to 55 |

A retry is recognised by a hash of its body and options, which leaves out the clock and the token. The
first copy that is saved keeps its `received`.

## Links that version 0.1 saved

They count as received at the upgrade, and every replica must agree on that time, or a cut by `received`
would drop different links from each. A node's own start time does not do. Rewriting all segments would take hours.
So control commits the time once, in its first round, as `ClusterMetadata.upgradedMillis`, and every read fills it in
where a chunk has none. Any plan that holds a predicate on `received` therefore holds that time as well.

## Limits on a token

The gateway checks a token's prefix and tags against each chunk's dictionaries. The rate was harder to place:

| Option | Why not |
|---|---|
| The whole rate at each gateway | A thief who uses 64 nodes gets 64 times the rate. |
| An equal part at each gateway | An honest sensor that uses one node gets a 64th. |
| Credits from control | It adds a message for each token and node to the busiest node. |
| **An equal part at each shard's leader** | Chosen. A producer's batches already go round all shards, whichever gateway takes them. |

It has two costs. A batch is parsed before it is refused. And each shard lets a token overdraw by one
batch, which is why a limited token's batches are bounded too.

## What is still weak

`received` is as good as the clock of the node that took the request. An admin can forge both fields with a
made-up backup.
