# Measuring losses, swarms and billions of links

- **Decision:** the benchmark times each batch and each producer, and makes its links again from a seed instead of storing them.
- **Stands:** yes.
- **Evidence:** measured alone, with the mistakes that earlier versions made.
- **Repeat it:** `bin/bench --help`.

**The problem.** A figure is only as good as the generator behind it. Each part below is a way in which
`bin/bench` fell short, or measured something else than it claimed.

**A loss, as each producer feels it.** The longest gap between any two acknowledgements stays short
while one shard in eight is down, so `bin/bench` now reports the longest wait of any one batch. On
separate machines its clients also kept calling a destroyed node, which resets no connection, and so
measured their own time limit of 10 s. A short limit on connecting would not help the requests that
are already out. Instead a node that has said nothing for half a second is asked for `/healthz`; if a
second later it has still said nothing to anyone, its requests are given up and sent elsewhere, and it
is left alone until it answers. On starved cores that also happens to living nodes, so the result counts
`nodes_set_aside`. The fault suite's clients do none of this: they are meant to pester the node in trouble.

**A producer's wait** at first ended with any acknowledgement after the kill (`6583d64`). A review saw that this could
be of a batch that was saved before the kill, which says nothing about the cluster afterwards. It now ends with a batch
first sent after the kill, less any time in which the producer had none under way. Figures taken the old way can only be
too low.

**What limits one generator.** `office`, sized for 6.1 billion links, on eight cores shared with other work:

| | |
|---|---|
| Making a link and its JSON | 131 ns, 112 bytes |
| The same with zstd at level 1, as `--zstd` sends it | 273 ns, 12.5 bytes; 64 ns to undo |
| At levels -5, -1 and 3 | 247, 283 and 312 ns; 21.5, 17.0 and 12.9 bytes |
| The record of a batch | 208 bytes, so 1.2 GB in all |
| The oracle's arrays | 7.5 GB |
| A pass of the oracle over the first 410 million links, where over a third bring a new entity | 109 ns a link; 123 with huge pages |
| A pass over a workload a twentieth the size | 26 ns a link |

So the limit is not the processor or memory but bytes: 4 million links a second are 450 MB/s plain, and
50 compressed. The other was a fixed 2 million links in flight, which caps the rate at 4 million a
second if a batch takes half a second; it now grows with the cluster. By the smaller workload, a history
of 5.5 billion links has about 530 million entities.

**Several generators.** One process may not be allowed 40,000 sockets. With `--share`, each generator
sends the batches of its own producers and hands its record to the first, whose oracle judges one whole
history. Their clocks differ, so they compare them twenty times a second, and each exchange is widened
by the doubt that is left. An order of events is then missed if it is closer than that, but never
invented. Only the first generator asks questions, so send-to-answer times are sampled from its batches.
One such run stopped a node: see [the storm of reconnections](admission.md).

**A wrong guess.** `--narrow` first took the busiest of all the ring's flows, which was a journal's copy (`bbbec80`).
Slowed to 0.3 of its need for 20 s, it throttled nobody, since no link waits for a keeper. It now takes
the busiest that feeds the head or carries parcels (`49f1308`), and the keepers' is reported beside it.

**Two clusters that were not apart.** `--pin` moved the generator to "all other cores", counted from 0. Under
`taskset -c 12-23` that put it on cores 0 to 11, which were the other cluster's nodes. Eight runs of the swarm's designs
showed nothing but noise before anyone read that code (`5f5dc74`). Side-by-side runs of `bin/bench` before that commit
may have been slowed in the same way.

**The swarm was harder than its target.** Its batches had 16 links, so 900,000 links a second came to 56,000 requests and
not 40,000. They now have 22 (`f0c3485`).

**A history like the desk's.** `office` has an entity for every 11 links, and the desk expects one for 93. Entities
are what a cut pays most for, so `weeks` was added, with one for 82. The documents give both.

**The soak.** A restart forgives a leak, so two of its five nodes are only ever paused and cut off, and
only they are judged for memory, threads and files. Their live heap is a histogram's total less its
filler arrays: after a full collection, 8 of one node's 29 MB were those.
