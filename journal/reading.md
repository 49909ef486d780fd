# The bugs that only reading found

- **Decision:** people who wrote none of the code read it for bugs, each with one question.
- **Stands:** yes.
- **Evidence:** the bugs that they found, most of them reproduced.
- **Repeat it:** `6bd79f7` has all of those bugs.

## The problem

At `6bd79f7` everything passed: 3,000 simulated seeds, the fault suite, an hour of faults, and an independent check of
200,000 answers. Yet the last bug before that had been [found by rereading](swarm.md#what-failed). So the question was
whether it had been the only one of its kind.

| Option | Verdict |
|---|---|
| More seeds, and longer runs of faults | They would repeat the same polite requests. The simulation has one thread, and its clock stands still within a task. |
| A simulation with real threads | Not built. It would lose the replay of a seed. |
| **Hostile readers who wrote none of it, each with one question** | Chosen. Each finding had to name its input or interleaving, and most were then reproduced. |

The questions were: which thread runs this; where does each byte of a request end up; what is still using this when it
closes; and is this answer right. They found some twenty bugs. `6bd79f7` has them all.

## What was found

| Kind | Bug | Cure |
|---|---|---|
| **Too much deleted** | Aging, told to keep 90% of links that mostly had one time, dropped all. | `7421f8d` |
| | `--older-than 6M` meant six minutes. `--keep 0.5` meant half a percent. An empty `--except-tag` spared nothing, nor did one spoiled by a missing locale. | `8b31ab9`, `38ebf9d` |
| **Links lost** | A forked Python client kept its parent's producer, so equal batches passed for retries. | `573318e` |
| **Wrong answers** | A dry run could apply a cancelled cut, from a cache. | `b0d2684` |
| | A dry run that a purge overtook gave wrong counts as exact. The independent check found this one, in 1 of 46. | `539b916` |
| **One request stops a node** | Half a surrogate pair in a predicate's comment. A request to the node itself is not encoded, so it first failed in control's log. | `e886326` |
| | The pattern `a{0,990}`, on a stack of 512 KB. | `c9f44fa` |
| | A restored page with a huge sensor, on every copy and at every start. | `f1274b5` |
| **No bound** | Eleven unread replies of 30 MB filled the heap. So did 200 taggings. | `76981a7`, `d33f3d1` |
| | A page of members could exceed a frame, and waiting orders a log entry. | `ea248e7`, `9308e1b` |
| | After 16 MiB of past orders, no node could ever join. A cut a minute gets there in a month. | `51ed569` |
| | One tagging that cost 2.3 ms a link made every read outlast the head's patience, for good. | `682b36f`, `f72e5d8` |
| **Threads and time** | A follower's late snapshot deleted the leader's, or Ratis forgot to load a second one. The copy then spun until it was restarted. | `7a84dc3` |
| | A shard's copy left while it was being read, and the node stopped. | `39ffa1f` |
| | A node's two seconds of silence ran out between two looks at the clock, and control's leader stopped. | `512db79` |
| | Names were looked up on the network's one thread. One dead node and slow DNS stopped all the others. | `0a8c18a` |

None loses a link that the cluster has acknowledged, unless a cut is told to. Questions about groups, members and paths
were compared with a model once more, and no answer was wrong.

## Wrong guesses

- **We expected more races like the first.** There was none. Most of these are a size that nobody had multiplied out.
- **"Every queue and table has a bound" was believed, not checked.** Replies, past orders and tag sets had none.
- **The first cure for costly taggings was wrong** (`682b36f`). It gave each a fortieth of the old budget for patterns. That
  refused a plain pattern for CVE numbers, while forty small ones added up to the same trouble. A second reading, of the
  cures alone, found that and five lesser faults. Their sum is now bounded.

## A second reading

Twenty in one reading meant that there were more. So the forest, the log formats and the gateway's memory were read in the same way (`0956a12` has these).

| Kind | Bug | Cure |
|---|---|---|
| **Wrong links** | A logon at a machine's own console comes from `127.0.0.1`, and that one host joined accounts across machines. | `10cf6ea` |
| | Zeek's tables lost names with a control byte, and Suricata's grouped answers their IPv6 addresses. | `16a43ca`, `15c03e8` |
| **No bound, and no token needed** | Two thousand connections that each sent half a line, or left a long 404 unread, used up direct memory. The node stopped answering. | `21d20ee`, `76825eb` |
| **No bound** | A path through many long sets held the ring for 4 s. Sixteen pages of long names nearly filled the heap. | `229fc94`, `9776367` |
| **A bad start** | With `/tmp` mounted `noexec`, a node seemed well but refused every batch that was worth compressing. | `897f3eb` |

A third, of those cures alone, found that one of them had brought a bug. To run in a chroot, a node had begun to measure its disk with
calls that give 0 when they fail. One such reading looked like a full disk, on which aging would have cut (`9eb5bc0`). Two suspicions of the second
were true as well: a CSV header that came again became a link, and AWS names that differed only after a dot became one account (`841e74b`).

The forest gave no wrong answer. [One slow walk](shape.md#what-the-benchmark-found) is not cured. The harness has still not been read in this way.
