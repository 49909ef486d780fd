# A log that its snapshot has overtaken

## The problem

The hour of faults at `841e74b` failed at the last of its 456. Node 2 had been given an older disk, and its copy of one shard never caught up.
The other two copies carried on, and the status said so. Its log had entries 6 to 9, its snapshot was of entry 13,252, and it
refused entry 13,253 for the gap.

No older disk looks like that. The diary showed a kill that took 1 ms, and the files' times showed the node still writing four seconds later.
The harness remembered the ids of the processes that it had ended, and killed none twice. In an hour the kernel's 32,768 ids
had come round, so **the disk was swapped under a running node.** Seven of that run's 309 kills had been skipped so, and four times the slip also hid that the node then
stopped. Earlier long runs may have had fewer faults than they claim. `f23b97e` mends it; the first cure, `1d1b88b`, could still confuse two nodes.

That could have been the end of it, as a fault that nobody had promised to survive. But a real crash leaves the same state, since Ratis puts the
leader's snapshot in place and only then closes and trims its log. When it opens a log it trims closed files that the snapshot
has overtaken, and forgets the open one. A test that makes this state by hand failed in the same way.

| Option | Verdict |
|---|---|
| Set the log aside, as if it were damaged | Not built. It throws away a good snapshot and a vote, just after a crash. |
| Once the log is open, tell Ratis that a snapshot has been installed | Not built. By then an election may be under way. |
| **Before opening, delete an open file that ends before the snapshot** | Chosen (`be6cfbc`). The snapshot has all that it held. A file that cannot be read to its end stays, and so does one whose snapshot is damaged. |

## Wrong guesses

- That the older disk was the cause, since that was the fault's name. The test had made a state that it never meant to.
- That hundreds of kills an hour cover the instants that matter. This one lasts milliseconds, and no kill is known to have hit it.

## Limits

These were found by reading, and are neither reproduced nor mended.

- Ratis keeps an open file that reaches as far as an installed snapshot, even if it holds a deposed leader's entries. If that member came to lead
  before its next snapshot, it might send them to one that lags further still.
- Ratis records the members only after it has put the snapshot in place. A crash in between leaves the old list, until the members next change.
- The snapshot may not have been synced when the file is deleted. If power fails just then, that copy is fetched again, as after a wipe.
