# A hung node that could not withdraw stayed ready

**Found by** an independent test of the fixes for sick machines.

**How it showed.** One node of five was down, and the writes of another hung. That node gave 503 to links and questions, but 200 to `/readyz`, until it stopped after 70 s.

**Cause.** It could not [withdraw](../sick-nodes.md), since the two shared a shard. Everything else that `/readyz` reads is kept current by the main loop, which was stuck.

**Fix.** A node counts itself as slow whenever its disk is overdue and some other node is well. A stall that all share leaves them ready, since clients have nowhere better to go.

**Test.** `HealthWatchdogTest.aNodeThatMustStaySendsClientsAwayUnlessAllShareItsStall`.

**Cost.** None.
