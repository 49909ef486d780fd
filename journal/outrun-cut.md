# A cut that the stream has outrun

## The problem

The contract says that a machine's failure delays a cut and does not fail it. But a cut builds a new ring, which must also take in all that
arrives until it has caught up. In the independent check at `841e74b`, faults set one cut back four times. It would have left a third of the ring;
by the fifth try it no longer fitted, and failed. Six of that run's eleven failed orders had fitted when they were given.

Such a ring is full whatever happens to the cut. The question is only what becomes of the order, and of stale answers.

| Option | The cut | Stale answers | Verdict |
|---|---|---|---|
| Fail it (until `d2ab08a`) | Fails | Go on, from the old ring | Breaks the contract. |
| Slow the senders until it has caught up | Done | Go on | Not built. Ingest never stops for a cut. |
| Let it wait for room, or for a deeper cut | May never end | Go on | Not built. Whoever waits for it before ordering the next waits for ever, the aging policy included. |
| Give it the last watermark that fitted | Done | Go on, from the new ring | Not built. Backups and dry runs have been taken since, and would turn wrong in hindsight. |
| Always let it take effect if it fitted at its scope | Done | Refused | Simplest, but a shallow cut in a healthy cluster would take away the answers that a full ring promises. |
| **The same, but only if a node has been down since** | Done | Refused, after a failure | Chosen. Questions may be refused; a cut may not be failed. |

The new ring stops once at the order's scope, so that it is known which side of it an overflow came on, and what the cut dropped.
Control's leader remembers since when every member has been well. A new leader assumes the worst.
In `FullRingIT`, forty cuts queue up while a node is killed and the ring fills. Without the cure the third fails; with it all are done, and the oracle agrees with each `dropped`.

## Wrong guesses

- That nothing else took `done` to mean that there is room. The aging policy did, and waited for a tenth more links before it cut again, while
  every question was refused. A reviewer showed it. A full ring now makes the policy due at once.

## Limits

- Control does not notice a pause of under 2 s, a slow disk, or a broken link between two nodes that it hears. These can still cost a cut the time that it had to spare.
- While a member stays away, every cut counts as delayed.
- It does not make the cut faster. A desk whose cuts cannot outrun its sensors needs more nodes.
