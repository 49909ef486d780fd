# Clients witness the controller's history

- **Decision:** a reply carries a sealed mark, which the client sends back. A cluster that lacks the mark refuses that client and warns, but does not stop.
- **Stands:** yes. [The safety argument](../docs/older-disks.md#7-a-client-is-a-witness-too) describes the result.
- **Evidence:** reasoned, and shown by a fault test. The cost was timed once, on a shared machine.
- **Repeat it:** `OlderDisksIT`.

## The problem

[No node can notice snapshots](overwritten-folders.md#why-snapshots-cannot-be-noticed) while every node that saw more is away. A client may have seen more, and [was served all the same](bugs/client-that-saw-more-is-served-by-older-disks.md).

## Options

| Option | Outcome |
|---|---|
| Take a `min_watermark`, revision or job id beyond the newest for evidence | A typing error looks the same. And under load the numbers are used again within seconds, after which nothing shows. |
| Skip a range of watermarks after each cold start | The lost history may have skipped the same range, since snapshots are often taken of stopped nodes. Random ranges would use up the 53 bits in some thousand starts. |
| Give out the mark of the node's last heartbeat | It is free, but does not cover the reply. A client that sets a hold and then rests would witness nothing. |
| Pass the mark along with each acknowledgement and answer | It changes most messages, and a retry's receipt would need a stored mark. |
| **Read the controller's mark once the reply is ready** | Chosen. One place covers watermarks, revisions and jobs. |
| Let a sealed mark stop the cluster, as a node's does | A cluster that runs on copies of the folders has the same key. One client of such a test would stop the original. |

## What it costs

A reply to a client that sends the header waits for one more round trip to the active controller, which syncs nothing. A node has one such call under way, for all its replies.
If it takes over a second, the reply gets the last heartbeat's mark. A change, and a client's first request after an election, also wait for one confirmed read.

An independent test ran three nodes on four shared cores, for two seconds in each case. These are medians in ms, without the header and with it.

| Clients | A question | A batch of one link |
|---|---|---|
| 1 | 10.4, 10.5 | 25.4, 25.5 |
| 8 | 20.9, 20.5 | 81, 96 |
| 300 | 61, 54 | 109, 107 |

When the active controller was killed or paused, the gap between two receipts at another node grew from about 2.0 to 2.7 seconds.
