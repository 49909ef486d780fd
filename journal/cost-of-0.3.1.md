# What the fixes of 0.3.1 cost

- **Decision:** Keep the fixes. Sending is 6 to 18% slower for plain links, and 8 to 10% for Zeek's JSON.
- **Stands:** Yes.
- **Evidence:** Before and after: four alternating runs each of `1db0d386` and `64041188`, on an idle machine with 32 cores.
- **Repeat it:** Start `bin/ringstream local start --nodes 5 --memory 2g`, and time `bin/ringstream send` of each file below.

## Speed

Each file had six million records among 600,000 addresses, of which a few were far busier than the rest. One `send` of the plain links warmed the cluster up.
After each run, the count of links was exact, and the counts of entities and groups were the same in both versions.

| | 0.3.0 | With the fixes |
|---|---|---|
| `send` of plain links, 1,000 a second | 975, 969, 1,034, 953 | 986, 912, 867, 898 |
| `send` of Zeek's JSON, 1,000 a second | 679, 722, 654, 696 | 598, 633, 605, 637 |
| Median reply to one plain link, ms | 26.1, 26.5, 26.5, 28.2 | 26.4, 26.5, 27.3, 26.6 |
| Median reply to one record of Zeek, ms | 25.9, 25.9, 26.9, 26.6 | 26.4, 26.1, 26.1, 26.4 |
| CPU of the whole run, s | 266, 250, 261, 270 | 268, 249, 280, 273 |

The fixes were timed only together. Three of them touch every batch: [splitting records](records-and-wrappers.md), the
[read of the naming rules](bugs/woken-node-saves-logs-under-the-old-assets-mapping-and-site.md) before a log is parsed, and the controller's [mark against overwritten folders](overwritten-folders.md).
The bulk and collector interfaces, backups, cuts and saturated nodes were not timed.

With the later fixes, at `85cf2a8d`, four more alternating runs used new files with 1.2 million entities. All counts were again the same in both versions.

| | 0.3.0 | With the fixes |
|---|---|---|
| `send` of plain links, 1,000 a second | 1,000, 1,039, 1,102, 1,077 | 873, 1,029, 901, 909 |
| `send` of Zeek's JSON, 1,000 a second | 566, 577, 581, 569 | 500, 541, 526, 531 |
| CPU of the whole run, s | 292, 278, 258, 265 | 299, 272, 284, 274 |

Of those, [timing the disk's calls](sick-nodes.md), going round a saturated connection, and the naming of realms touch every batch. The question log was off.

At `4d184458`, three more alternating runs used new files with 900,000 entities, and the counts again agreed. By then each reply to the project's clients [asked the controller for a mark](clients-as-witnesses.md), and the queues' limit followed the heap's other shares.

| | 0.3.0 | With the fixes |
|---|---|---|
| `send` of plain links, 1,000 a second | 1,164, 1,311, 1,332 | 1,067, 1,079, 1,231 |
| `send` of Zeek's JSON, 1,000 a second | 561, 564, 610 | 503, 560, 516 |
| Median reply to one link from Python, ms | 25.4, 25.5, 25.3 | 25.5, 25.2, 25.4 |
| Median reply to a summary from Python, ms | 10.3, 10.1, 10.2 | 10.4, 10.2, 10.1 |
| CPU of the whole run, s | 279, 249, 238 | 289, 266, 257 |

At `a9c197cb`, which has all the fixes on the path of a link, four more alternating runs used new files with 747,000 entities. The counts again agreed.
The medians are 6% and 8% below those of 0.3.0, and for plain links the ranges overlap.

| | 0.3.0 | With the fixes |
|---|---|---|
| `send` of plain links, 1,000 a second | 1,140, 1,233, 1,250, 1,301 | 1,276, 1,109, 1,161, 1,165 |
| `send` of Zeek's JSON, 1,000 a second | 534, 572, 566, 581 | 538, 504, 502, 551 |
| CPU of the whole run, s | 264, 254, 247, 236 | 240, 271, 256, 243 |

## Availability

- Aging waits a day for room that other programs took, and six hours for an absent member. The disks may refuse links meanwhile.
- Nodes that cannot be balanced may refuse links for six hours after the active controller changes.
- About one sound cluster of one in 512 from 0.1 or 0.2.0 [needs `trust-disk` once](bugs/lost-sector-with-the-last-entry-of-an-old-log.md).
- Aging [refuses after what may be a flood](floods-spare-others.md). A node that cannot write its question log answers no question.
- The first backup after a scattered cut uploads everything again.
- A backup [reads all its files back](verifying-backups.md) before it is done.
- Jobs [wait for the watches in a view](watched-views.md), with no time limit.
- After a long stop, views and the deleting of backups [wait until the time is confirmed](jumps-are-no-age.md).
