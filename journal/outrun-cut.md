# A cut that the stream has outrun

- **Decision:** a cut took effect if it fitted the ring at its scope, even if later links filled the ring.
- **Stands:** no. With [the directory](directory.md), a ring is never full.
- **Evidence:** two rules were built, and one failed its fault test.
- **Repeat it:** check out `2b18123`, and run `FullRingIT`.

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
| Let it take effect if it fitted at its scope and a node has been down since (`d2ab08a`, until `e6bec74`) | Mostly done | Refused, after a failure | Chosen first, to spare the stale answers of a healthy cluster. It failed twice: see below. |
| **Always let it take effect if it fitted at its scope** | Done | Refused | Chosen. The outcome depends on the links, and not on timing. Questions may be refused; a cut may not be failed. |

The new ring stops once at the order's scope, so that it is known which side of it an overflow came on, and what the cut dropped.
In `FullRingIT`, forty cuts queue up while a node is killed and the ring fills. Without a cure the third failed; with it all are done, and the oracle agrees with each `dropped`.

**What it costs.** A shallow cut in a healthy cluster that is filling can now end with a ring that answers nothing, where it used to fail and leave stale answers.

## Wrong guesses

- That control can tell whether a failure has delayed a cut. A reviewer named failures that it never notices, and we wrote them down as limits. Then the independent check had a cut
  outrun by the backlog of a power loss that had ended before it was ordered. And `FullRingIT` itself failed, it seems because the ring filled within the two seconds that control needs to miss a node.
- That nothing else took `done` to mean that there is room. The aging policy did, and waited for a tenth more links before it cut again, while
  every question was refused. A reviewer showed it. A full ring now makes the policy due at once.

## Limits

- Mutes, their lifting and taggings still fail when they are outrun, and the check at `e6bec74` saw a mute do so. Lifting one could otherwise fill a ring that was well.
  A new mute only takes links away, so it could be treated like a cut.
- Cuts that end with a full ring do not count towards the aging policy's four failures.
- It does not make the cut faster. A desk whose cuts cannot outrun its sensors needs more nodes.
