# The controller logs changes, not its whole metadata

- **Decision:** A round's log entry has small typed records, such as a job's new state or one shard's placement. They are derived by comparing the metadata before and after the round.
- **Stands:** yes.
- **Evidence:** Before and after, in bytes.
- **Repeat it:** `MetadataChangesTest` bounds the sizes.

## The problem

Each change logged all fields of the metadata, less the ended jobs. With 64 nodes that is 8.6 KB at least. A waiting cut's predicate and holds were logged again whenever
a stage sealed or retired. Views and homes will both add to the metadata and change it more often.

| With 64 nodes, and a waiting cut of 100 KB | Bytes before | Bytes now |
|---|--:|--:|
| The cut starts | 108,904 | 50 |
| A shard's replicas move | 108,903 | 116 |
| A hold is set; lifted | 108,956; 108,903 | 81; 34 |
| The cut is retired | 8,578 | 46 |

## The options

1. **Each decision emits its records,** as in Kafka's controller. About forty places change the metadata, and the audit log is already derived by comparison. Not built.
2. **A generic patch, by reflection.** It needs no code for a new field. But its paths would tie old log entries to the shape of the Java records, and that shape changed in the same commit,
   when the generations moved into a map by view. Not built.
3. **Typed records, derived by comparison.** Chosen. A field without a record would be lost in silence, so the leader applies the records that it derived, and stops unless they give the metadata that it decided on.

## What is left

Nodes [now get these records too](metadata-as-changes.md), but still write all of the metadata to their disks. So the limit on its size stays.
A change to a forest, other than the passing of an era, logs that whole forest, and a change to a token all tokens.
