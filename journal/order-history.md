# Where finished orders go

- **Decision:** every node keeps settled orders and the audit log on disk, and a purge writes each tagging's tag, with its number, into the links.
- **Stands:** yes.
- **Evidence:** before and after for what an analyst can exhaust; the rivals were only reasoned about.
- **Repeat it:** `ArchiveRetentionTest`, `ReadFilterTest`, `JobLimitsTest` and `HistoryIT`.

## The problem

Version 0.1 kept every order in the plan, which each node syncs whole on its main loop, and applied every tagging at every read.

| With an analyst's token | Version 0.1 | Now |
|---|---|---|
| Use up all taggings | 500 in 44 s, for good | A tagging counts only until all nodes have written it. After 700, the plan holds 129 orders. |
| Push entries out of the audit log | All 10,000 in 54 s | No entry is removed. A token places 30 orders, and then two a minute. |
| Hide the end of a predicate | Behind 300 spaces | The entry has all of it. |
| Stall a policy by taking its ids | The search for a free id held up control | Its ids have a tilde, which no user may choose. |

## The history

| Option | Why not, or why |
|---|---|
| Files of control's state machine | Snapshots carry no files, and control's loop would read the disk. Any node with an old disk needs the cuts, too. |
| An embedded database | Records never change and arrive in order. A database adds a native library and a recovery of its own, and the simulation could not run it. |
| **A log of checked files on every node** | A node pulls new records from control, and older ones from a peer. Damage only shortens the log, so repair is the same as catching up. |

The node that is asked looks an id up in its own history, and tells control what it found and how far it searched. Control
answers 503 if that is less than it has retired. Memory holds an 8-byte hash for each record, so a new id reads no file.

A plan is adopted without waiting for the history. Making it wait was simpler, but then one file that is damaged on all nodes would stop the cluster.
Instead a copy that has yet to purge a retired order declines to read the links in that order's scope, and does not count as complete.

The plan keeps up to 128 settled orders after the last cut, because a backup reads at an old watermark and needs their numbers.

## Writing tags into links

The first idea was to write the plain tag. **That would have deleted evidence.** Orders are applied again whenever a copy is unsure that it purged them. An earlier
cut of `"x" in tags` would then see the `x` that a later tagging added. A plain tag would also show in a backup that began before it.

| Option | Why not, or why |
|---|---|
| A bitmap of positions for each tagging | Reads still cost more with each tagging, and the bitmaps need their own repair. |
| A number in each chunk's header | It changes the format of segments, and merging two chunks must reconcile two numbers. |
| **The tag with its tagging's number** | The format stays. A reader hides tags above its order, and skips the orders that a link has already been through. |

Added tags follow a separator of 129 bytes. A control character would have been shorter, but sensors may send those in tags, and a forged
number would have made a link immune to cuts. No sender can give a tag of more than 128 bytes.

## What it costs

- A tagging that matches something now rewrites the segments that hold its links, on all three copies.
- The first start after version 0.1 goes through all cuts and taggings once more, since its purges left the taggings out.
- A start reads [an index of the history](bugs/the-heap-grows-and-the-history-is-read-whole.md). Nothing trims the history: an analyst's token can add about 25 MB a day.
