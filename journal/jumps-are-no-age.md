# One rule says how far the time is trusted, and a jump is no age

- **Decision:** Cuts, holds, policies, backups, views and watches all ask `TimeGuard` about the time. The metadata records each step ahead that may not have been time passing, and every deletion by age leaves it out.
- **Stands:** Yes.
- **Evidence:** Tests, and scripts that falsify the clocks of real nodes. The other options were reasoned about, and not built.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest='TimeGuardTest,ClockJumpsTest,JobPredicatesTest' -Dsurefire.failIfNoSpecifiedTests=false`

## The problem

Each caller chose how far to trust the clock. Backups asked only whether the node had heard the time, watches asked nothing, and views asked whether a majority agreed.
Aging waited for a confirmation, but then took the confirmed jump for age. Independent tests found seven losses and stops that came from this.

## The design

`TimeGuard.present` gives the state of trust at this moment. In doubt, no policy deletes by age, no backup expires, no view moves and no watched name expires.

A gap in the controller's record of the time counts as age only if it began at a confirmed time, and no node saw the clocks jump. Any other step ahead is stored as a `ClockJump`.
A cut is then compiled once more for each jump, with a `now` that lacks it. A link from before the jump stays if either reading keeps it. That is one more term in
the formula of the cut's holds, so shards, purges and dry runs needed no change. Aging has a plain interval, and moves its limit back instead.

Four jumps are kept, because each adds to the size of a cut. A fifth merges the smallest into the next, which can only keep links longer.

## The options that lost

| Option | Why not |
|---|---|
| Every gap is no age | After each planned stop, every cut by age would spare some links that it matches, although both times were confirmed. |
| Only a jump that a node saw is no age | An operator who stops the node, sets its clock right and starts it would lose the same links. |
| Subtract all jumps from every `now` | After one start in 1970, nothing would ever be old again. |
| Wait for a whole retention after a jump | A general predicate has no retention, and the disks would fill although much older links could go. |
| Refuse a cut that states no time until the first confirmation | This is the safe reading, and it is still open. It refuses the documented first cut of every plain HTTP client, on clusters with no sign of a wrong clock. `TimeGuardTest.aCutThatStatesNoTimeIsRefusedUntilTheFirstConfirmation` asks for it, and is expected to fail. |

A first version let any refresh with an earlier time move a view back. `ViewJobsTest` showed that a late request could then undo a newer one, so the controller now compares with its own time.

## What it costs

After an outage of over ten minutes, views keep their old `now`, and backups pile up, until an admin confirms the time. The status says so.
A machine that was suspended looks like a jump, so its older links are kept for that much longer.

## What remains

A backup does not carry the jumps, so a cluster that is restored from it goes by the links' dates.
A backup that is ordered by hand during a jump, or by a policy after a start with a fast clock, still makes later backups show a start that is too late.
