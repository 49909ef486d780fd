# A minimum age for aging

- **Decision:** each cut that aging orders spares links whose `time` or `received` is under seven days old.
- **Stands:** partly. The age must now be stated, and [aging by sender](aging-by-sender.md) has replaced the rule for floods.
- **Evidence:** reasoned, from one reproduced attack.
- **Repeat it:** `AgingPlannerTest`, and `PoliciesIT`.

## The problem

Aging dropped the oldest share of the links whenever the cluster was too full. With 50,000 real links over
23 days, a threshold of 0.85 and a `keep` of 0.5, one sensor that sent new names had all 50,000 deleted within 14 s.

## The choices

**Both times count.** A sensor chooses `time`, and a wrong clock or a log that is loaded late gives
old times to links that nobody has looked at yet. `received` alone would not protect a link whose time lies after its arrival.

**The age is part of the cut's predicate,** and no check beside it. So it holds whatever triggered the cut, however
wrong the sample was, and the audit log shows it.

**Too little to drop.** In a flood, nearly all links are young. Dropping the few old ones would delete the real
history and free next to nothing. So aging orders no cut unless the links that are old enough are a tenth of what it should
drop, and the status warns instead. The tenth is a judgement, and was not measured.

**A cut that falls short is continued.** Aging waits for 10% of new links between cuts, so that a disk which
something else has filled does not cost all links. But a cut that could drop only 5% would then wait for ever on a full
disk. So a cut that dropped under 80% of its aim does not start that wait.

## What is still weak

- Past the minimum age, only [the rule for floods](bugs/aging-misses-backdated-huge-and-short-floods.md) protects the history.
- When aging may drop nothing, the disks fill and batches are refused. That is deliberate: an operator can undo a refusal, and not a deletion.
- The age goes by [most members' clocks](bugs/wrong-clock-deletes-held-links.md). In a cluster of one, a clock that jumps ahead by days shortens it by as much.
