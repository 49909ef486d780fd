# Why a cluster, and why links live on disk

- **Decision:** links are stored on three disks, and the forest is derived from them.
- **Stands:** yes. The forest has since [moved to disk](directory.md) too.
- **Evidence:** reasoned, with one measurement of Neo4j.
- **Repeat it:** the arithmetic is below, and the Neo4j program is in `neo4j/`.

## The problem

A desk has 2.5 billion links a day, keeps 37 days of them just before a weekly cut, and has 64
processors of 2 GB. XStream, which the ring comes from, keeps every distinct link in memory.

## Options

These were settled by arithmetic, before anything was built.

| Option | Needs | Verdict |
|---|---|---|
| All links in memory, as XStream | 93 billion links in 128 GB is 1.4 bytes a link, with no copy | Does not fit |
| One large machine | 31 GB for a billion entities, twice that in a cut, and 1 TB of links | It would fit, but it is not the hardware, and its loss loses acknowledged links |
| A graph database | Embedded Neo4j took 460,000 links/s on 8 cores with one copy, and its groups are worked out on demand | Groups are not current, and a cut of 20 million links took a minute |
| **Links on three disks, the forest in memory** | 3 × 10 bytes a link is 44 GB a node; 31 bytes a block is 1.3 billion blocks a generation | Fits, with room for a second generation |

## What follows

- A redundant link need not be kept by the ring, so it leaves as soon as its labels agree.
- The forest is derived. Whatever happens to it costs time and never data, which allows the blunt
  repair in [ring-repair.md](ring-repair.md).
- A cut has to read all surviving links again. That is the price, and the longest thing that the
  system does.
