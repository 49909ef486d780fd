# New formats wait for a feature level

- **Decision:** The metadata has one feature level. A release states the range of levels at which it runs, and uses a new message or stored format only once `ringstream upgrade finalize` has committed its level.
- **Stands:** yes.
- **Evidence:** Tests, with two builds that differ. The alternatives were only reasoned about.
- **Repeat it:** `RollingUpgradeIT`, as [CONTRIBUTING.md](../CONTRIBUTING.md) describes.

## The problem

Every release so far needed all nodes stopped. The handshake demanded equal protocols, and [the decoder refuses unknown names](stored-names.md),
so one new field in one message parted two releases. A new leader also migrated at once, whatever its followers ran.

## The choices

**One number, not two.** Kafka versions each message apart from the metadata, and negotiates each connection. That would let two upgraded
nodes use a new message early. But requests are relayed through third nodes here, and many records are both sent and stored, so the form would have
to suit every node anyway. The handshake therefore carries the range of levels, and its `protocol` now stands only for the frames.
A node raises the low end of its range to the cluster's level. That is what shuts out an old release with an empty disk.

**The codec does not know the level.** The first plan gave it the level, and had it leave out newer fields. That needs the level at every place that encodes, or
in a static field, which the simulation's many nodes in one process rule out. Worse, it would drop a value in silence. Instead a field that is marked `@Since` is left out
while it is empty, and the code that fills it asks the metadata. If that code forgets to ask, an old node refuses the record, and nothing is lost.

**The members are asked at the moment of finalizing.** Ranges in heartbeats would be cheaper, but a heartbeat can be two seconds old, and come from a process
that has since been rolled back. A node can still be rolled back between its answer and the commit. It then refuses to start, and says which level it needs.

**One check covers every way in.** `ClusterMetadata`'s constructor refuses a level that the release lacks. So the node's copy, the controller's log and snapshot, and `check` all refuse alike,
even if the later level added no field to the metadata.

**The step from 0.2.1 has no level.** Metadata without the field reads as level 1, and so every format that is added before 0.3.0 is released belongs to level 1.
`PinnedNamesTest` reads the newest release from the changelog. From 0.3.0 on, it refuses a new field of a released record unless that is marked with a later level.

## Testing without a next release

A test switch in the product would have shown only that the switch works. `NextRelease` instead edits a copy of five source files, compiles them into a copy of the jars,
and so makes a build whose level 2 adds a field to the controller's log entries and to the message of every question. This build cannot decode either field.
The price is that the test names places in the source, and fails with the missing text when one moves.

## Not done

Nothing enforces that a new kind of request, a new member of a sealed interface or a new binary format waits for its level. Only new fields are checked.
The simulation runs one build, so it has no mixed levels.
