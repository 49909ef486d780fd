# Journal

One file for each decision that shaped Ringstream: the problem, the options and their numbers, what
failed, and the wrong guesses. Where an option was only reasoned about, the entry says so.
A hash beside a failure or a design that lost is a commit that has it; one beside a cure is the commit that made it.

**The shape of the system**

- [Why a cluster, and why links live on disk](cluster-and-disk.md)
- [How the forest outgrows memory: retired stages, or a home for every entity](retire-or-homes.md)
- [Which engine replicates the logs](engine.md)
- [How entities and groups are named](names.md)
- [Retiring stages into a directory on disk](directory.md)
- [Segments](segments.md), and [an index of the stored links](index.md)
- [Predicates](predicates.md)

**Failures**

- [A member that comes back with an old disk](old-disks.md), and [healing after a loss and a restart](shard-epochs.md)
- [Telling a dead node from a busy one, and starting under load](failure-detection.md)
- [Stored names are pinned, and unknown ones are refused](stored-names.md)
- [Repairing the ring, and filling it](ring-repair.md), and [repairing a stage without loading it](standby.md)
- [A cut that the stream has outrun](outrun-cut.md)
- [The seconds after a loss](after-a-loss.md), and [which copy the head asks](sources.md)
- [Getting round a broken link](detours.md)
- [Scrubbing a log that is being written](scrub.md), and [one that its snapshot has overtaken](overtaken-log.md)
- [The bugs that only reading found](reading.md), and [the checks of version 0.1](checks-0.1.md)
- [The oracle](oracle.md), [the fault suite](faults.md) and [the seeded simulation](simulation.md)

**Speed**

- [The measurements of version 0.1](performance-0.1.md)
- [Where a node's one core goes](cost-of-a-link.md)
- [Measuring losses, swarms and billions of links](measuring.md)
- [Keeping up with a scan](scans.md)
- [The sieve](sieve.md) and [the atlas](atlas.md)
- [Admitting requests at the gateway](admission.md), and [refusing them slowly](refusals.md)
- [Overload: one deadline, one queue, and refusals that come late](overload.md)
- [Forty thousand small senders](swarm.md)

**Sensors, analysts and operators**

- [Reading what sensors send](formats.md), [sending files](sending-files.md), [Kafka and the shippers](shippers.md)
- [The shape of the graph](shape.md) and [the console](console.md)
- [Recording who sent each link, and when](link-provenance.md), and [a minimum age for aging](minimum-age.md)
- [Watches, alerts and webhooks](watches.md)
- [Tokens and the audit log](tokens.md), [TLS](tls.md) and [metrics](metrics.md)
- [Holds and the limit of a cut](holds.md), and [where finished orders go](order-history.md)
- [Starting and stopping nodes](launcher.md), and [changing the members, and backups](growing.md)
