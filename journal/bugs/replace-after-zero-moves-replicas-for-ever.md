# With `replace-after = 0s`, a healthy cluster moves its replicas for ever

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes, all up, made thousands of moves a minute and were never healthy.

**Cause.** The reconcilers compared the time since a node's last heartbeat with the setting, without asking whether the node was down.

**Fix.** A node is replaced only if it is down too (`NodeLiveness.isAwayFor`). The same search found `scrub-every = 0s`, with which a node reads its files without a pause. Less than a second is now refused.

**Test.** `DiskRoomTest.aNodeThatIsUpIsNotReplacedHoweverShortTheSetting`, and `ConfigFileTest`.
