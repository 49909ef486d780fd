# A watch without targets sees muted links

- **Decision:** While a mute is in force, each pass over the watches also asks the shards which of the names that the forest lacks are in their links. It reads on from where the last pass ended.
- **Stands:** no. Such watches now [always read the links](indicators.md).
- **Evidence:** Tests and the simulation. The costs below are computed, not measured.
- **Repeat it:** `WatchesIT` and `bin/simulate 1 200`.

## The problem

[Watches](watches.md) asked only the forest, which has no muted link. The guide tells analysts to mute resolvers and proxies. A bad domain that was seen only through such a link
then raised no alert, and one that had alerted before the mute alerted again when it was lifted.

## The options

1. **A second forest without mutes.** It doubles the forest's disk and the cost of every cut, to answer a question that needs no groups.
2. **Muted names as hidden entities of the forest.** Every count, listing and lookup would have to leave them out, and the forest is about to be redesigned.
3. **Match names as links are saved.** That is on the path of every link, and does nothing for a name that is watched after its link arrived.
4. **Read the stored links.** Chosen. Without a mute it costs nothing. Patterns as indicators, and a link as an alert's evidence, will need the same reading.

## How it works

A name's state is "no link before these positions has it". Jobs only remove links, so that outlasts cuts, mutes and changes to watches. Names with the same positions form a *cohort*.
New names begin a cohort at position 0, so a feed that grows every minute never delays the names that it already had. A pass gives each shard 300 ms.
A name whose cohort is behind is in doubt, and so holds up whatever could lose its alert: a cut, a mute, or its removal from the watch.

Before a cut takes effect, the names that have alerted and that the new forest lacks are sought in the links that the cut keeps. Only those that are not found may alert again.

The first design sent the names with each request. For 250,000 names and 64 shards that is about 480 MB a pass. Now a node keeps the last list, and a request has its hash and a bit for each name: 2 MB a pass.
A request for each watch would have read the same links a thousand times, so all watches share one list.

A node that lacked the list first said so with a refusal. The caller tries every replica after any failure and reports the last, so with one node away it never saw that refusal, never sent the list,
and no watch was checked until the node returned. The simulation missed that, because it demands progress only once all nodes are back. An older script that removes a watch beside a paused node found it.
Lacking the list is now an ordinary reply, and `WatchesIT` changes the list while a node is down.

## Limits

The positions are not replicated, so a new active controller reads the history again. Up to 4,096 names go through the index. More need a scan, at about 100 ns a link, which projects to
a few minutes for a full-size shard. Storing the positions with the watches would end that.

The three models that judge alerts, in the simulation, the harness and `checker/`, had the old meaning. Six of 60 seeds failed until the first was told the new one.
