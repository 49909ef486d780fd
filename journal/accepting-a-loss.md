# Vouching for a disk is not accepting a loss

- **Decision:** `trust-disk = true` yields to evidence that a disk is older. Only `despite-loss` overrules that evidence, and no setting lets in a folder with a forgotten job.
- **Stands:** yes. [The safety argument](../docs/older-disks.md#what-trust-disk-changes) describes the result.
- **Evidence:** reasoned, and shown by fault tests. Nothing was timed.
- **Repeat it:** `WitnessCheckTest`, `MetadataCacheTest` and `OlderDisksIT`.

## The problem

A cluster of three needs the setting after one loss and one restart, which is ordinary. The same setting [overruled every witness](bugs/trust-disk-overrules-the-witnesses.md), so an operator who was wrong about a disk lost data in silence.

## Options

| Option | Outcome |
|---|---|
| Log what was given up, and go on | A warning comes too late: the new leader overwrites the logs that had more. |
| Never overrule a witness | A cluster of one whose log lost its last entry could then only go back to a backup, which loses far more. |
| **A second value of the setting** | Chosen. The refusal names the witnesses and that value, so the operator decides knowing of the loss. |
| Mend a folder that has purged a forgotten job | Its replicas lack links that the others have, and nothing records which. A forest would depend on the replica that fed it. |
| Record at the loss how many jobs were kept | It needs a new format, and a node may take the new metadata from a peer before the controller hears of it. The node compares the jobs itself instead. |

## What no node can notice

Each case below has a twin with the same bytes, inodes and messages, in which the cluster promises to answer. [Two snapshots among five members](overwritten-folders.md#why-snapshots-cannot-be-noticed) are another.

**A trusted snapshot.** A and B confirm a link while C is down. A is lost, B returns on a snapshot from when C stopped, and the operator vouches for B and C. In the twin, power failed at that moment and A never returned.
No running node has seen the link, so only the operator can know.

**Two lost disks.** If A and B are both wiped or rolled back before C has the link, no disk has its bytes. Acknowledging only after all three had it would stop ingest whenever one node is away. While the controller has its floor, the shard refuses and says so.

**An image from before the growth.** An image keeps the inodes and the settings. While no member reaches it, it equals a cluster of one after a power cut, which must start by itself.
A folder that was copied with `cp` could be told from that, though not from a cluster of one that was moved. It waits five seconds for a call. Making every such move need `trust-disk` was not built, since images, the likely way to get old settings back, would still pass.

**The whole last entry of a log of 0.1 or 0.2.0.** Those releases recorded nowhere how far a log was synced, and the log is followed by zeros anyway. The twin is a node that was killed just before that entry, which is every ordinary upgrade.
The node's copy of the metadata exposes the loss if it already had the change (`WrongDiskIT`).

**A link that an old cut may have dropped.** A cluster of one that was copied during that purge has the link, and so has one whose cut kept it under the time zone rules or tags of its day. Neither was stored. Dropping it could lose a link, so the upgrade keeps it.

**Empty batches of 0.1 and 0.2.0.** Each took a position that holds no link, as a link does once a cut has purged it. "Links ever saved" could be corrected only by counting all stored links and adding what every cut dropped. That was not built.
