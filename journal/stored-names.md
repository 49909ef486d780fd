# Stored names are pinned, and unknown ones are refused

- **Decision:** Records stay self-describing CBOR with Java's names. A test pins those names, the decoder refuses any that it does not know, and the files of release 0.1 are kept as a fixture.
- **Stands:** yes.
- **Evidence:** Reasoned. No alternative was built.
- **Repeat it:** `bin/pin-names`, and `UpgradeIT` as [CONTRIBUTING.md](../CONTRIBUTING.md) describes.

## The problem

Log entries, snapshots, the plan and backups are Java records, which Jackson writes with their field and type names.
Release 0.1 skipped unknown fields, and gave missing ones a default. So if the field `medleys` of a shard's log entry
had been renamed, every older entry would have been read as empty. Acknowledged links would have been lost without an
error, and no test would have failed, because every test wrote and read with the same code. This was found by reading.

## Options

| Option | For | Against |
|---|---|---|
| Protobuf, with numbered fields | Java's names no longer matter | A second set of types, and the old decoder stays anyway for the data of 0.1 |
| `@JsonProperty` on every field | A rename is harmless | About 200 annotations that repeat a name, and nothing notices a forgotten or deleted one |
| **A checked list of names, a strict decoder and a fixture** | The records stay plain; an annotation is needed only at a rename | A new field costs one command |

The three checks cover different mistakes. The list (`stored-names.txt`) covers every name, also those that no fixture
happens to contain. The decoder covers data from a later release: the node leaves it alone and exits with status 2.
The fixture covers what names cannot: byte layouts, and changes of meaning.

`ChecksummedFile` went to version 2, and a node rewrites its `identity` file when it starts. Release 0.1 therefore refuses
an upgraded folder. Otherwise it would skip the holds in the plan, and let a cut delete what they protect.

Messages have a list too (`wire-names.txt`). It is weaker on purpose: nodes with different protocol numbers never talk,
so a name may go once the number has been raised, and the test does not demand that new names be added.

## What happened

The list reported a renamed field of `RingCheckpoint` on its first merge. That rename had an alias for old data, which the
check did not yet understand. It does now, but it cannot tell whether the alias reads the old type correctly. Only the
fixture shows that.

## Limits

The fixture is one orderly shutdown of three nodes, with 80,000 links in two stages. It has no cut under way and no
failed order. The plan holds the members' addresses, so its test needs the ports from 11000.
