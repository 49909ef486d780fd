# How the promises of version 0.2 were checked

- **Decision:** an [independent checker](../checker/README.md), written from the documents alone, stays in the repository and is run after the last fixes.
- **Stands:** yes.
- **Evidence:** measured, in eight recorded runs under faults, and with 42 planted mistakes that the checker must catch.
- **Repeat it:** `python3 checker local --dir /tmp/check --upgrade-from OLD/bin/ringstream`, and `python3 checker self-test`.

The harness's oracle was written by the server's authors, so both could share a misreading of a promise. The independent
checkers of 0.1 were thrown away, so nobody could repeat their checks. This one is kept. Its README lists what it does not check.

## The runs

These are all the runs that were made. Each node had 4 MiB for the forest, and over 98% of the entities were on disk at the end.
The runs on one machine shared it with other work. An upgrade is from `2b18123`, under load, and counts as a fault.

| Commit | Cluster | Faults | Links | Cuts done | Answers | Lost, doubled or wrong | Alerts missed |
|---|---|--:|--:|--:|--:|--:|--:|
| `ec0c668` | Five nodes, with an upgrade | 9 | 503,283 | 15 | 9,044 | 0 | 0 |
| `9c69bc6` | Five nodes, with an upgrade | 14 | 1,460,411 | 17 | 12,535 | 0 | **3** |
| `6e4811f` | Five nodes | 10 | 868,795 | 18 | 5,985 | 0 | 0 |
| `6e4811f` | Five nodes, one away past `replace-after` | 3 | 986,139 | 23 | 10,102 | 0 | 0 |
| `6e4811f` | Five separate machines, with TLS | 8 | 1,387,255 | 19 | 9,263 | 0 | 0 |
| `6e4811f` | Three nodes, with an upgrade | 10 | 667,678 | 10 | 5,922 | 0 | **2** |
| `ae0dc20` | Five nodes, with an upgrade | 15 | 1,409,468 | 19 | 13,660 | 0 | 0 |
| **`6cb98a3`** | Five nodes, with an upgrade | 8 | 625,874 | 16 | 8,648 | 0 | 0 |

On separate machines, power failed on one node, on all, and on all while one lost its disk. Two nodes were cut off, twice. One node's
packets to the others were dropped, one had 150 ms of delay and 3% of loss, and one was stopped for 400 ms of every 500.

## What they found

The two runs that missed alerts failed. The checker was not loosened, so a later run may fail in the same ways.

1. **A second alert can be missed.** All nodes were killed just after a cut had disconnected three watched names. New links connected
   them again, for good, and they raised no second alert. A first fix was only partial. [The switch of generations](watches.md#the-switch-of-generations) now excludes it.
2. **A brief connection can raise no alert.** Two names matched for at most four watermarks before a mute took effect, while the active controller
   was stopped for 400 ms of every 500. They alerted only when they matched again. This fits a limit that was already documented.
3. **With two of five nodes cut off, the other three gave no fresh answer** until the network healed, 14 to 15 s later. This happened both times.
   Service is promised only without one node.
4. **A lost node together with a restart of all** left clients without a fresh answer for 14 to 19 s. The cluster needed no operator.

## What they do not show

- Only 11 answers in all were marked stale, so stale answers have hardly been checked.
- The load was light, at some thousands of links a second, and no run had more than 1.5 million links or lasted over seven minutes.
- Each fault on one machine waited for the last to be repaired, so a fault during a repair was not tried there.
- The runs on separate machines and on three nodes were not repeated after `6e4811f`.

## What the last runs of the fault suite found

After the features had been merged, the long tests ran in rounds, mostly spread over twenty machines. The round at `2006079` passed, and so did
the checker there: all 22 promises, over 1,275,378 links and 15 faults. These failures came before it.

| Test | Failure | Cause and fix |
|---|---|---|
| `RetiringIT` | A replica never caught up after a power loss. | **A bug.** The member had raised its term for a handover just before it lost power. On restart it refused the leader before Ratis could reply with that term. `2006079` lets that reply through. |
| `BadNetworkIT` | A cut stayed at 99% on a network with delay and loss. | **A bug.** A new generation had to come within half a second of the newest watermark, which the serving one did not manage either. It may now switch once it is level with the serving one. A replacement for a lost forest still needs the half second. |
| Seed 595 | A shard lacked some links. | **A bug,** [described with the epochs](shard-epochs.md#a-replica-that-was-discarded-for-no-reason). |
| `StormIT`, `BadNetworkIT` | They hung after their verdicts. | The test network could not close while a relay's queue was full. |
| `FullDiskIT` | Five batches gave up. | The test waited for batches that a full cluster must refuse, before it ordered the cut that makes room. |
| `PartitionIT`, `BadNetworkIT` | They failed before their faults. | Their set-up assumed where the head and the builder would be placed. |
| `WrongDiskIT`, `DamageIT` | A node could not listen. | Those machines gave the tests' ports to outgoing connections. Later runs used a network namespace with the usual range. |

Someone who had not written them checked each change to a test.
