# Policies wait until an outside clock confirms the time

- **Decision:** The controller records whether an admin's clock has agreed with the cluster's since the last gap in its time. Until then, the policies that a wrong time could mislead wait.
- **Stands:** Yes, but [a later rule](jumps-are-no-age.md) makes more wait, and records the jumps.
- **Evidence:** Tests. The other options were reasoned about, and not built.
- **Repeat it:** `bin/mvn verify -Plong -pl harness -am -Dtest=TimeGuardTest -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=TimeConfirmationIT`

## The problem

Version 0.2.1 believed clocks that were wrong alike from the first start, or up to a week ahead after a restart. Two tests that were expected to fail showed it.
A policy then deleted young links with nobody present. Only the `cut` command compared the cluster's time with its own.

## The design

The controller commits its time once a minute. A step of over ten minutes, which is the tolerance that the command had, ends any confirmation.
The comparison for cuts has moved into the controller, which knows the holds that each cut carries.

A policy that waits lets the disks fill, so as few wait as is safe. A schedule without `now` does not wait after an outage, unless a hold uses `now`.
Aging does not wait after a first start: it spares links by the time since their arrival, and a constant error of the clock cancels out of that.

## The options that lost

| Option | Why not |
|---|---|
| Each node keeps the confirmation in its file `last-time` | The controller would have to merge what old, empty and current disks say. One replicated record needs no such rule. Its price is that ten minutes without a controller count as an outage, even if other nodes ran. |
| Any admin's request with an agreeing time confirms | This was the first plan. A cron job on the node's own machine shares its wrong clock, and would confirm it with nobody looking. Now only `clock confirm` and setting a policy do, and only the first accepts a jump. |
| A policy that is set without a stated time confirms | No old program would wait after a first start, but its schedule would still delete by a wrong date. |
| Take the time from the links | Sensors may send any time, and imports are old. |
| Drop the rule that a stop of over a week counts as a jump | This was planned too. A node that restarts 40 days ahead would again accept a cut by age from `curl`, or from the command on its own machine. Version 0.2.1 refuses both, so the rule stays. |

## Cuts that state no time

These were believed at first, even after a gap that the controller had recorded. `TimeConfirmationIT` showed it: a node that came back five days ahead gave a plain cut of links over three days old 202.
Such a cut now gets 409 from a gap until a confirmation. It is not 503, because sending it again does not help. The repeat of an accepted order still succeeds, since its `now` is fixed.

Refusing on a new cluster as well would break the first cut of every plain HTTP client, with no sign that any clock is wrong. The same holds for a quick upgrade, which used to count as a gap.
So an upgrade has its own level, at which policies wait as before. It becomes a gap if the leader's file `last-time`, which 0.2.1 wrote, shows a stop of over ten minutes.

What remains is [a limit](../docs/promises.md#cases-that-look-alike): a cut is believed if its client states the same wrong time, or states none while the cluster has seen no gap.
