# The fault suite

- **Decision:** fault tests run real processes behind TCP relays, with a preloaded library, and the product has no switch for them.
- **Stands:** yes.
- **Evidence:** reasoned, with the bugs that the suite found.
- **Repeat it:** [the page on the fault tests](../docs/fault-tests.md#running-it) has the command.

**Problem.** Show on real processes that the promises of [docs/promises.md](../docs/promises.md)
hold, with no switch in the product, and so that a green run means something.

## Choices

- **Relays and a preloaded library, not nftables.** Rules in a network namespace work for
  partitions, but need root, and the kernel at hand had no netem for delay. Plain proxies cannot be
  put in a node's settings, since all nodes take the members' addresses from the plan. So a small
  library moves each `connect` to a relay for that pair of nodes. The same library fails one sync,
  and notes writes and syncs, from which a test takes back what a power loss would.
- **Every drill ends with a cut.** The forest outlives a link that the shards have lost, so no
  answer shows that loss until something reads the shards again.
- **The load has no fixed length.** A test cannot know how long repair takes on a busy machine. So
  its workload fills two stages at once and then mostly repeats itself, and is stopped at the end.
- **Nodes run without the optimising compiler.** It was the busiest thread of each, with twice the
  CPU time of the next.

## What it found

| Test | Bug |
|---|---|
| Halves | After a partition healed, two calls reached one follower at once. Ratis chains each append to the last, so that follower refused all later ones, while the status said `whole`. Only the demand that a cut gets purged showed it. |
| Replacement | A leader that was moved out of its own shard deadlocked inside Ratis, and took its node's main loop along. That node led control, and went on sending heartbeats. |
| Scrub | It read segments and journals, but not logs, snapshots or the plan. |
| Damage | A leader sent its damaged snapshot to a wiped follower for ever. |
| By hand, then tested | Two wiped copies stopped a shard for good, though the third had everything. |
| All nodes restarted | On a starved machine, batches got 408, which the contract does not tell a client to retry. |

None was a wrong answer. The cures are `d44ab55` for the first two, `75fe4f7` for the next three, and
`c854d27` for the last.

## Wrong guesses

- With probation taken out, an empty disk still elected nobody: Ratis 3.3 ignores the vote of an
  empty log. An older disk did. The test of the empty disk failed only once both guards were out.
  (Shards have since given up that second guard, to come back from one copy.)
- The oracle knew a mute's lifting by its predicate, which is a lambda and equals no other. It
  reported 1,861 wrong answers that were right, until `506e4ec`.
- The oracle let a cut go back from `done`, and the recorder never looked at one twice, until `f560fdd`.
- A bit flipped in the middle of Ratis's vote file lands in a comment. The test now hits the term.
- A shard that has lost two members does not come back with one of them. That is probation's price.
