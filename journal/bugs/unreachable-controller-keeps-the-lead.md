# An active controller whose port for peers is blocked keeps the lead, and nothing is served

**Found by** an independent test of recovery.

**How it showed.** With one firewall rule on the active controller's machine, the other four nodes answered nothing for as long as the rule stood.

**Cause.** The leader's own connections kept it in office, while no request or heartbeat could reach it. It handed over only if the metadata marked it as slow.

**Fix.** It [finds out that nobody can call it](unreachable-shard-leader-stops-ingest.md), and then hands the lead to the other members in turn, without waiting for a mark.

**Test.** `SlowNodeTest.workLeavesANodeThatNobodyCanCall`, in the simulation.
