# Owners go by name, and each node logs its own questions

## The problem

In a trial, one analyst's token deleted another's watch, and its mute shrank another's group from 2,252 entities to 34.
Whoever might tag might also cut, and nothing recorded who had asked what.

## Owners

An owner is a name, and a person's begins with `user:`, which no token's can. The role travels with each change, since a person is in no list of tokens.
The controller checks the owner as it commits. A check at the gateway could race with a change of owner.

- **Not the last setter.** That needed no new field, but an analyst who mended a hunter's watch would have taken it away. Earlier watches do fall back on it.
- **A quota for each hunter, and none for all together.** The controller does not know the role of an owner who is not signed in.
- **Checking cancellations was not enough.** Repeating a failed tagging dismisses the failure. A hunter could have repeated an admin's, cancelled its own copy,
  and so let cuts run without the tags. A repeat now dismisses only what its author could dismiss anyway.

## The question log

A write to the controller for each question would add a replicated sync, and the audit log is never shortened. A write on the gateway's thread would stop
all requests when the disk stalls. Neither was built. The gateway queues an entry, and another thread writes every 50 ms. The floor is encoding 200 bytes, about a microsecond.

Two clusters of one node held 60,000 links each. 24 clients asked both `connected` in turn, in five rounds of 8 s after a warm-up.
The machine was overloaded by other work, so the times of replies show only that there is no large effect.

| For one question | Without the log | With it |
|---|---|---|
| The gateway's thread | 109 to 133 µs | 3 to 6 µs more in each round |
| The log's thread | | 9 to 10 µs |
| The whole node | 302 to 390 µs | 306 to 411 µs |
| Median reply | 11.4 to 12.6 ms | 10.2 to 12.6 ms |

All 64,578 questions were in the log. At 95 questions a second, the log's thread took 85 µs for each, because few share a write.

Since 0.3.1 each user has files of their own, and an answer waits for its line. The files were synced one after another, so with syncs of 40 ms, 60 analysts waited 2.5 s in the median.
One file for all would let a flood push out the others' lines, and a shared log in front of the files would write every line twice. So up to 64 files are now written and synced at once, which a file system's journal serves with few commits. The median is then 84 ms (one run, with the 40 ms added to each call).

The log is off by default, because it keeps names that a purge is meant to erase. The next step is a setting that refuses questions while it cannot be written.
