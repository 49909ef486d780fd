# Sharing the disks' last room among tokens

**The problem.** One sensor token filled a disk of 300 MiB in 40 s, and all other tokens then got `disk_full`. Only aging named tokens to refuse, after a count that reads every link. Without a policy nobody did.

**The options.** Only the last was built.

| Option | Why not |
|---|---|
| A default rate | A desk's one token may rightly send 900,000 links a second, and any rate fills a disk in the end. |
| A fixed share of the disks for each token | It wastes the shares of small tokens, and needs counts that are stored, and corrected by each cut. |
| Counts at each shard's leader | They need no message. But a leader knows only the bound of 600 bytes a link, which is some twenty times what a link between known entities takes. A busy, honest token would stop at about 81%. |
| Counts at the controller, scaled to the room that was really used | Chosen. |

**The rule** is the dynamic threshold that the gateway uses for its memory. The last room begins at 80%, and is two margins at least. A token is refused while it has taken as much of it as is left.
What it has taken is its part of the links and bytes since then, times the room that is used or promised. It is never more than its own links could need, so a small token is not blamed for another program's files, or for a flood that an earlier controller counted.

Room that the counted links cannot have taken is left out, and so is a token that has lately sent less than its aging quota. [The first version lacked both](bugs/honest-tokens-were-refused-for-room-that-they-never-took.md).

**What it costs.** A report carries two numbers for each token that has sent since the last, and a leader makes one more map update for each batch. That was not measured.
Where one sensor token sends nearly everything and a second exists, the first now stops at about 90% of a large disk, and not at 99%.

**What it leaves.**

- The controller cannot tell whose links bring new entities. So a busy, honest token can be refused before a flood that sends fewer links.
- A batch is judged after it was taken. On a disk of a few GB or less, one batch of the largest size can need more than the last room.
- The counts start again with each active controller, and a flood then gets half of what is left.
