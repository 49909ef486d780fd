# How entities and groups are named

- **Decision:** an entity is a keyed 128-bit hash of its name, a group's id is its smallest hash, and the forest holds addresses of links instead of names.
- **Stands:** yes.
- **Evidence:** reasoned.
- **Repeat it:** `NameHasherTest` and `ForestTest`.

## The problem

A name has up to 512 bytes, a block may take 32, and attackers choose the names. A group's id must
depend only on its members. And members and paths must give names and whole links back.

## Entities

| Option | Verdict |
|---|---|
| A dictionary from names to numbers | A billion names are 40 GB, in a second replicated service on every link's way |
| 64-bit hashes | A billion names collide with a chance of 3%, and a collision is a wrong answer |
| A fast 128-bit hash (XXH3, Murmur3) | Not made to withstand chosen input, seeded or not |
| **SipHash-2-4-128 under a secret key** | Chosen. No library at hand has the 128-bit form, so it is 60 lines of our own, held to the reference vectors |

## Groups

A set's label is its smallest fingerprint, so the label after the last stage is the group's id. Making
that block the root also removes the need for ranks: fingerprints are random, so the smaller root
belongs to the larger set as often as its share of the blocks.

## Names are not in the forest

The plan had the builder write names to disk with each tree link. That would send every name round the
ring. Instead each stored link has a permanent address, shard and position, and the forest keeps 8 bytes
of address. A page of members costs up to one chunk read for each name, and the ring never sees a name.

## Paths

The first design kept only the history of joins, and worked a path out by recursion on the newest join
between two blocks. It needs no memory at all. It was dropped on paper: in a chain that grows at one end,
the *first* link of the path is found only after visiting every join, with a disk read for each. So each
block also has its neighbour towards the root in the real tree, which is turned round when its set is
absorbed. That takes 26 bits, and brought a block from 29 bytes to 31.

Following neighbours alone (`e272000`) then proved slow on a chain that arrived scattered. Since `67841c8` a path is
split at joins after all, and neighbours are for the chain that grew at one end: see [shape.md](shape.md).
