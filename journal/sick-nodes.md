# A node whose disk hangs

- **Decision:** a node times its own calls to the disk. If one is overdue while the other nodes are well, it stops talking to them, and they treat it as down. Its log is written by a thread of its own.
- **Stands:** yes.
- **Evidence:** before and after, on one machine, one run each. The rivals were only reasoned about.
- **Repeat it:** run `SickNodeIT` (with `-Dringstream.everyPair` for every fault in every role), or `HealthWatchdogTest` for the rules.

## The problem

A node whose disk hangs still answers pings and sends Raft's heartbeats, so it kept its leaderships, homes, stages and tasks. Every way of giving those up needed the disk or the main loop:
the controller had to commit that the node was slow, and the node synced that news before it acted on it.

| Fault | Before | After |
|---|---|---|
| Syncs hang, on a shard's leader | Ingest back after 70 s | 10 s |
| Syncs hang, on the active controller | None in 100 s; with a first fix, after 74 to 83 s | 12 s |
| Only the syncs of the controller's log hang | None in 102 s | 15 s |
| Every sync takes 12 s, on the active controller | 56 s | 11 s |
| Reads hang | No fresh answer in 94 s, and no cut in 90 s | 5 s without answers; the cut took 15 s |
| Reads fail | No cut in 90 s | The cut took 12 s |
| Syncs hang on all five nodes for 80 s | By reading, each whose main loop synced would halt | All five run on, and none withdraws |
| The controller's log output blocks | No ingest in 116 s | The node works on |

## The options

**What the node does.**

1. *Hand over each role.* That is one mechanism for each of six roles, and each runs on threads that may be the stuck ones. It remains as the fallback below.
2. *Halt at once.* Simple, but a false alarm costs a restart, after which the controller needs one more vote. A short limit would be dangerous, and a long one stops ingest for as long.
3. *Withdraw: break all connections and decline all requests.* Chosen. The others already handle a node that is cut off, in every role, and it needs only the network's thread.
   A false alarm costs some elections and one ring epoch, so the limit can be 8 s. The node halts only after a further minute.

**How it knows.**

1. *The probe's file alone.* That was the first fix. It missed one stuck request to the device, such as a sync of the controller's log.
2. *A time limit on each event loop.* A merge or a build may rightly keep its loop for minutes.
3. *Samples of the threads' stacks.* They cannot tell one long sync from many short ones.
4. *A log's flush index that stands still.* It would rest on Ratis always flushing an idle log, and says nothing of reads.
5. *A set of the calls under way* (`DiskCalls`). Chosen. `FileIo` already carried nearly all reads and writes, and Ratis starts a metrics timer round each of its own.

**Whether the fault is its own.** It asks the others for their longest recent wait. It withdraws only if those that waited at most a quarter as long are a majority of the cluster, and of each of its Raft groups.
Otherwise withdrawing could only make things worse. It then reports the wait as its disk's delay, so that it is marked slow, and hands over the groups that can do without it.
The question is repeated every second, so a node that has withdrawn comes back if another is lost.

**The log.** A blocked log could have counted as one more overdue call. But one log shipper may serve all machines, and a node needs no log to work. So lines wait in a queue of 1 MiB, and are then dropped and counted.
A caller still waits up to 100 ms for its line while the queue is empty, so that a node that is killed has written its last words.

## Three seconds, and every kind of call

A trial of 0.3.1 showed two gaps. With syncs of 6 to 7.5 s, acknowledgements stopped for up to 23 s, which is longer than for a dead disk: the node stayed, and handed over through its own slow syncs.
And with renames that hung, ingest stopped for as long as the fault lasted, and nothing warned.

| Option | Verdict |
|---|---|
| Lower the limit for every call to 3 s | Not built. A thread of low priority can be kept inside a read for seconds by a busy core. |
| Time every `open`, `rename` and `unlink` | Only the log's rename and that of `DurableFiles` are. There are some forty other places, and more in Ratis. |
| Sample the threads' stacks for calls on names | Not built. A purge that deletes many large files looks the same as one call that hangs. |
| **Let the probe confirm** | Chosen. If its one byte is stuck too, 3 s are enough, and a node whose probes crawl withdraws too. The probe also creates, renames and deletes a file, so it meets a hang of those. |

With hung renames on the active controller of three nodes, all shards took links again after 6 s (one run, on a busy machine). Syncs that crawl were tested only against the rules.

The shorter limit had a trap. An idle node meets a stall that all share only with its next probe, and its timer starts a tick later. So for three seconds it would say that it is well, and the busiest node would withdraw.
A node's reply now also counts the time since its last probe ended.

A node that has withdrawn stays out until no call has taken 2 s for ten seconds. It needs most of the nodes that hold replicas to be well, and no longer most of all members, so a member that was lost and repaired does not keep it in.

## What it does not cover

- Two bad replicas of one shard. With one node dead and reads hanging on another, answers and a cut went on, but the shard that had both lost its leader once the second was marked slow.
- An open, a rename or a listing that hangs for one file while the probe's file works. Reads that fail for only some files pass for damage.
- A cluster whose feature level has not been raised, since the question is a new kind of request. There the node is only marked slow.
- A program whose own files are on the hung disk and not in the page cache. The watchdog may then hang as it loads a class.
