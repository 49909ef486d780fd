# One rule spreads replicas over zones, and a stopping node counts as slow

## The problems

Nodes with adjacent ids shared shards, and operators number machines rack by rack. So all three copies of most links were in one rack.
Placement was written four times: for the founding, for shards, for partitions and for journals.

SIGTERM was a crash. Each restart in a rolling upgrade cost an election in the node's shards, and a new ring epoch once it had been missed.

## Zones

A group takes its next member from the zone of which it has fewest (`metadata.Zones`). Load and health only break ties. That gives a shard 1+1+1 and the controller 2+2+1,
and after the loss of one zone of three it gives 2+1 and 3+2. A cluster without zones is placed as before. Bases and the outputs of builds lie on the partitions' replicas, so they need no rule of their own.

These options were reasoned about, and not built:

| Option | Why not |
|---|---|
| Forbid two replicas in a zone | With a zone gone, the controller would stay at three of five, and the next restart would need `trust-disk`. |
| Put the zone into each entry of `members` | Every file would repeat every zone, and a changed zone would look like a changed address. |
| Count nodes without a zone as one zone | The first node to be given a zone would attract a replica of everything. |
| Balance only from the fullest node to the emptiest | With unequal zones that move is forbidden for good, and all balancing stops. Each pair of zones is tried instead. |

The members' clocks are a group too: the time needs a majority of all nodes. So the status also warns of a zone that has half of them.

## Planned stops

A slow node already gives up its leaderships, stages and homes, is read from last, and sends its clients away. So a stopping node is listed in the metadata and treated as slow, and no second mechanism moves work.
It exits half a second after its last role has gone. The least possible is that half second, a heartbeat (up to 0.25 s) and a transfer of leadership.

If only the controller could release a node, stopping a whole cluster would end in a timeout on every node that outlived it. A stopping node therefore asks the controller's members directly whether they are stopping too.

## Measurements

Six nodes of 1 GB in three zones took 50,000 office links a second, and every answer was checked. Nodes and generator shared nine cores with other work, and the machine's load differed between the runs,
so these single runs do not rank the options. The cluster's capacity was not measured. Nodes were restarted in turn for 50 s, each once the last was healthy.

| Run | Load on 32 cores | Restarts | Until exit | Send-to-answer p99 | Longest without a fresh answer |
|---|--:|--:|--:|--:|--:|
| SIGTERM, staged forest | 62 | 6 | 0.9 to 1.3 s | 1.2 s | 0.3 s |
| SIGKILL, staged forest | 121 | 4 | at once | 2.1 s | 1.4 s |
| SIGTERM, homes | 106 | 3 | 0.9 to 1.4 s | **3.4 s** | 1.9 s |
| The active controller's zone falls silent in a cut, staged forest | 91 | | | 6.7 s | 4.7 s |
| The same with homes, free to use any core | 92 | | | 2.9 s | 2.8 s |

When all six nodes got SIGTERM, each decided to exit within 50 ms, and all were gone after 0.4 s.

## What the new seeds found

Five of the first hundred ended with purged names on a disk. The first guess, that a moved replica had copied an old index run, was wrong. A file of pair counts listed every name of its sampled chunks,
also those with no link in its own span and times, and a purge goes by those. It now lists only names that have such a link.

## Next

The target is a p99 of 2 s on 16 nodes at half their capacity, and has yet to be measured. With homes it was missed even here: every node is a home, so every stop begins a ring epoch and replays the unretired eras.
Ending the era before the homes move would shorten that replay.

In both kinds of forest the slowest batches came some seconds after a node's return, and not at its stop. The likely cause is that it leads its shard again while its JVM is cold. Keeping work away from it for longer has not been tried.
