# What a new ring epoch costs

- **Decision:** the controller logs the time of each replay. A new ring epoch no longer sweeps the caches of names, and homes are evened out only when that is cheap. Eras keep their length, which a property can change for trials.
- **Stands:** in part. The replay is what keeps a loss above 2 s, and no length of era removes that.
- **Evidence:** fourteen replays on a quiet machine, and arithmetic. Shorter eras have not been timed.
- **Repeat it:** the benchmark of [leaving a lost node](leaving-a-silent-node.md), with `RINGSTREAM_JAVA_OPTS=-Dringstream.eraMillis=1500` for shorter eras. The controller's log has the lines "Ring epoch N has replayed".

## Where the time goes

Sixteen pinned nodes took a scan of 900,000 links a second. The times count from the controller's decision.

| After | Links replayed, millions | The head's first report, ms | Caught up, ms |
|---|---|---|---|
| A freeze | 2.0; 2.1; 2.9; 3.7; 3.9; 4.0; 4.2; 4.6 | 100 to 353 | 947; 1,081; 1,377; 1,564; 1,395; 1,452; 1,743; 1,883 |
| The controller's kill, soon after another node's restart | 1.2; 4.5; 5.1 | 305; 997; 87 | 1,553; 2,279; 1,735 |
| A planned stop | 0.8; 1.1; 1.8 | 75 to 300 | 529; 830; 1,072 |

So a replay takes about 0.35 s, and 0.3 s for each million links. That is 5 µs of a core for a link, which is about what the feed and the directory cost in any round. The replay is thus near the limit of its design, and only fewer links can shorten it. They have three sources.

| Links that arrived | Seconds of input | Could be |
|---|--:|---|
| While the node was silent | Up to 1.2 | Less only with more false alarms |
| While the last era retired | 0.9 to 2.0, by the planned stops | Less with cheaper ends of eras |
| During the open era | 0 to about 3 here, and 0 to 7 on 64 machines | Less with shorter eras |

With eras of no length at all, about 2 million links would remain, and the gap after a freeze would be 1.2 + 0.95 s. **So shorter eras alone cannot reach 2 s.** They would cut the worst case, by 0.3 s for each second of era.
But on 64 machines, the ends of eras raised the slowest 1% of answers from 0.9 to 1.4 s, all the time and not only after a loss. The default stays until both have been measured there. Reaching the target takes rounds that can be done again, without any replay.

On 64 machines, warm replays of 2.0 to 2.5 million links took 1.3 to 1.9 s, and one of 15 million 3.5 s. Cold or disturbed ones took 2.0 to 6.9 s for about 2 million. So a short replay there is mostly fixed cost: a round takes 0.2 s or more, however small it is.
A new head guesses 96 bytes of bundle a link, though a scan has one, and could only halve that each round. Two million links thus took three rounds. It now trusts the measure of a large round, and they take two. That was counted, and not timed.
A sudden change of traffic can then make the second round's bundles too large, as it already could any later round's. The old epoch knows the true figure, and passing it on would save one more round.

## The fixed costs

- **The cache of names** was swept for names of unretired eras, which took 15 to 380 ms on the feed loop before the first window. A name now carries a mark that stands for its era in one ring epoch, and a new epoch notes in a bit set which marks have lapsed.
  Its gain was not timed by itself. The first version let the mark of lasting names lapse too; the test against a sweep caught that.
- **Growing a memtable again** seemed as dear, and is not. Taking 250,000 names into a table for a million took 23 to 50 ms of thread CPU when it grew, 17 to 26 when it had its size, and 15 to 22 when it was used again (seven rounds each, on a busy machine).
  That is 1% of a replay, and using a table again must wait for the last era's writer. It was left.

## Planned moves

A move costs a replay too, which is shortest just after an era has retired. A slow or stopping node used to wait up to 8 s for that, while nothing ended the era. The head now ends it as soon as such a node has a part in the ring.
A stopping head or builder used to begin a new epoch at once, and now waits for the same moment.

On 64 machines, evening out the homes cost 3 to 8 s during a cut. "Just retired" is no short replay if retiring takes long. So that move now waits while a job's forest is built, and for 20 s in which every era has retired within 2.5 s. This has not been timed.
