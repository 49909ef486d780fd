# Eras before bulk work

**The problem.** Every era waits for the directory's loop on all nodes, and that loop also copied bases, merged runs, filled new nodes and scrubbed.
On slow disks [a cut's copying stopped the cluster](bugs/a-cuts-copying-holds-up-the-eras.md). In 30 of 45 thread dumps from seconds without an answer, the loop was writing a copy.

| Option | Result |
|---|---|
| Let the copy wait while an era is unretired | The longest gap fell from 17 to 5 s, since merges then held the loop. The copy took 3.5 times as long. One run. |
| Write an era's run in one step | 9 s. One run. |
| A queue with priorities on the one thread | Not built. A step that has begun still holds the thread for a whole sync, and an era needs dozens of turns. |
| Give merges and copies their own loop, with their state | Not built. Two threads would then rename and delete in one folder, and a partition can leave at any time. |
| **Keep all decisions on the directory's loop, and send only the bytes elsewhere** | Chosen. See the figures below. |

**The figures.** Eight nodes of one core had 40 million links, disks that wrote 15 MB a second to each file, a scan of 200,000 links a second, and 20 analysts. One sensor was then cut. The versions took turns on a machine that ran nothing else.

| | 0.4.0 | With the bulk loop |
|---|--:|--:|
| Whole seconds in a row without an answer | 7, 12, 11 | 0, 0, 0 |
| The longest wait of a batch, s | 14, 20, 20 | 1, 1, 1 |
| Questions refused | 85, 80, 60 | 0, 0, 0 |
| The cut's copying, s | 39, 37, 33 | 36, 36, 33 |
| CPU of the whole run, fill included, s | 669, 698, 641 | 630, 668, 652 |

So the copy is no slower, and the further changes of thread cost nothing that shows.

**The rule.** The directory's loop alone creates, renames and deletes files. The bulk loop gets an open file, and reads, writes or syncs it.
So a partition that leaves unlinks its unfinished files at once, and a step that is still under way writes into a file without a name.
A large file is unlinked while it is open, and closed on the bulk loop, because freeing its blocks is the slow part.

**Which files are bulk.** The first idea was "all that is retired". But a replica that misses one era counts as a copy of no later one until it has caught up.
Behind a base's copying it would need two slow turns for each small file, and would never catch up. So the last eight eras stay on the directory's loop.

**What it does not do.** The disk is still shared. An era's sync can wait in the device's queue behind the 4 to 8 MB that the bulk loop has outstanding.
An era also still waits for the feed of changes, since the feed would otherwise get a gap. The controller logs each such wait of half a second or more.
