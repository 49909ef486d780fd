# Homes cache the records that they read, and every replica still merges

- **Decision:** a twelfth of the filters' memory keeps the records of names that a node has read from its runs lately. The feeders' cache stays as it is, and merged runs are not copied.
- **Stands:** yes.
- **Evidence:** a model of the traffic through the real cache, and the CPU of lookups in a partition of 27 million names, on a busy machine. No cluster of full size has run with it.
- **Repeat it:** `NameLookupBenchmark`.

## The problem

Small runs flatter the directory, because the feeders' caches then hold every name. At full size, a known name that a feeder lacks is read from its home's runs. That costs 2.5 µs from the page cache, and a read of the disk if the page is not there.
A node's share is then about 2 GB, and the names in use are spread evenly over it. The plan was a denser cache at the feeders, where an entry takes 42 bytes.

## The options

The model sent 500 million links of a desk's ordinary traffic, with 58 million names, through `FingerprintCache`. It followed one name in 64, with caches of a 64th of the size, and counted the last quarter.

| Reads of the runs for a link | 8 nodes | 64 nodes |
|---|--:|--:|
| Before: 67 MiB of names at each feeder | 0.352 | 0.377 |
| Twice the entries there | 0.253 | 0.321 |
| Three times | 0.199 | 0.307 |
| 15 MiB at each home instead | 0.247 | 0.049 |
| **30 MiB at each home** | **0.181** | **0.028** |
| 60 MiB | 0.106 | 0.024 |

**A denser cache was the wrong cure.** Every feeder sees a thin slice of all sites, so all keep the same busy names, and most of their misses are first sightings. A name has only one home, so the homes' caches add up.
Twice the entries is also about the most that density could give. It needs 18 bytes a name, with the key's bits taken from its bucket, and a table of sets with counts of references. We did not build it.

A node of 2 GB now has 35 MiB for 730,000 records. A miss at the feeder still costs its claim, which travels in a request that is sent anyway.

## What it gains and costs

These are ns of CPU for a name, in lookups of 4,096, with all files in the page cache. The two builds took turns.

| The name is | Before | With the cache |
|---|--:|--:|
| One of 200,000 in use | 3,050; 2,542; 2,852 | **128; 118; 88** |
| Any of 20 million, so that the cache only costs | 2,424; 2,493; 2,902 | 2,855; 3,049; 3,090 |
| New | 307; 170; 270 | 314; 336; 217 |

The machine was overloaded, and the same build varied by a half. A name that the cache lacks seems to cost some tens of ns more if it is new, and up to a fifth more if it is read.

With the model's counts, that saves 0.9 µs a link on 64 nodes and 0.35 on eight, and more where the reads reach the disk. The filters hold 8% fewer entities: 200 million a node.

## Merging once, and copying the result

A merge takes 70 to 120 ns for a name, with its writing. A copy must move the name's 28 bytes:

| For a name | ns |
|---|--:|
| Reading, verifying and writing a copy, from a profile | About 50 |
| TCP at both ends, on one machine | 12 |
| The network of [the 64 machines](sixty-four-machines.md), at both ends | 280 |

A standby already skips every other size of run. So copying would save it a third of its merging on a quick network, and cost three times as much on the real one.
It would also put the largest transfers in front of the rounds' messages. We did not build it. Merges are [paced](era-ends.md) instead.
