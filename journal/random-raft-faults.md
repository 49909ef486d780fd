# Seeded faults on the real Ratis

- **Decision:** `RandomFaultsTest` runs real members in one process through faults that a seed draws.
- **Stands:** yes.
- **Evidence:** tests.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest=RandomFaultsTest -Dsurefire.failIfNoSpecifiedTests=false -Draft.lastSeed=180`

The simulation replaces Ratis with a model, so it never runs `MembershipElections`, `OpeningFence` or `LogRecovery`. Their own tests each follow one script.
The new test combines faults at random: a broken network together with a restart, an empty or older disk, or an erased log, while every member that thinks it leads takes writes.
After each step, all members must agree, and every acknowledged entry must be where it was.

Ratis has its own threads and clocks, so a seed repeats the faults but not their timing. Making it deterministic would mean a fork, which was not tried.
A seed takes about 16 s, mostly waiting for elections, so CI runs three.

| Run | Result |
|---|---|
| Seeds 1 to 150 | Seed 38 failed: a restarted member never heard from the leader. |
| 287 further seeds, 24 at once in one JVM on an overloaded machine | Two ran out of their 70 s. The last dump of threads showed several waiting to start a thread. They were not examined further. |
| Seed 38, 96 times | One failed in the same way as before. |
| Seeds 1 to 180, once calls could time out | All passed. |
| Seeds 1 to 60, with the first two rules of `RejoinGuard` removed | Two failed, because a member never caught up. None lost an entry. |

In seed 38, a thread waited for ever inside Ratis's `appendEntries`, apparently of the member that had just been closed. The test's network had no timeouts, so the leader waited with it.
The real network gives up after ten seconds, and the test's now does too. A real node that closes a log at that moment keeps the waiting thread.

The last row shows the limit of this test. The losses that `RejoinGuard` prevents need a rare order of faults, which `LostDisksTest` and `ForgetfulVoterIT` force. This test adds to those, and does not replace them.
