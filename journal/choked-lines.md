# A node whose line carries only pings

- **Decision:** each node has a peer echo a large message once a second. A node whose last three echoes took a second each is marked as slow after two more, and its homes leave without waiting for an era.
- **Stands:** yes, but it takes about 6 to 10 s by the rules, and the target is 5.
- **Evidence:** tests, and one run of five processes whose relays dropped large packets. The times have not been measured on a narrow line.
- **Repeat it:** `LargeMessagesTest`, `LostPacketsTest`, and `SlowNodeIT`.

## The problem

The probes sent only empty pings. So a node with little bandwidth, or behind a path that drops packets above some size, was never marked. It kept its leaderships, and got its homes back again and again.

| Option | Verdict |
|---|---|
| Count the ring messages that time out at each node | Not built. Each takes 20 s to fail, and has two ends. |
| Watch each connection's unsent bytes | Not built. That is free, but sees only what a node sends. |
| Withdraw, as for a hung disk | Not built. It would be quicker, and needs no heartbeat to get through. But an idle narrow line looks well, so the node would come and go, and a wrong guess would cost a replica. |
| **Time an echo, and mark the node** | Chosen. At most a quarter of the nodes can be marked, and a relapse doubles the time. |

An echo of 64 KiB would show a line of 1 Mbit/s even when idle. At 140 µs a packet it would take over 1% of every core, always. So it has 4 KiB, and 32 KiB only while echoes are 20 ms later than pings explain.

## What keeps a healthy node unmarked

- The quickest of three echoes to different peers counts.
- It must take eight times a ping's round trip, since a new connection over a long distance needs several.
- It must be four times the delay of the other nodes, as for any mark.
- An echo counts only if a ping that left with it returned. The first version lacked that, and would have marked a node for 30 s as it came back from a partition. An older test of the probes caught it.

## What it does not cover

The figure travels in the heartbeat, over the same line. If no heartbeat gets through, the node counts as silent or down instead.
That is what happened when the relays held every stream of one node from its first write of over 1,400 bytes. The node was down within 2.7 s and stayed so, its shard had a new leader, and no summary took over 0.7 s.
So the guess that such a node would come and go was wrong, at least under load. The status then says only that it is down.
