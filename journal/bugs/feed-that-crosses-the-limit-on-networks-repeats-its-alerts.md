# A feed that outgrew the room for networks repeated its alerts

**Found by:** an independent test of watches.

**How it showed:** A daily feed of private addresses went over the limit, and its 100 alerts came again. They came a third time when it went back under it.

**Cause:** The command then spelled every `host:A/32` as `host:A`, and the cluster takes another spelling for a new name.

**Fix:** The addresses that the watch has as networks stay so, and only new ones become whole names. If that does not fit either, all do.

**Test:** `WatchCommandTest.aFeedThatOutgrowsTheRoomKeepsTheNetworksThatItHas`.

**What remains:** An address that is a whole name alerts once more when it becomes a network. A feed's private addresses also take room that another watch's networks may need, which are then refused.
Watching them as whole names again would end both, but would miss every alert at a site, in silence. We judged that worse.
The cluster could carry an address's alert over to its network, but that would also silence the address's first alert at a site. It could leave single addresses out of the limit, but each takes as much memory as any network.
`LinkWatchEvaluatorTest.anAddressThatHasAlertedDoesNotAlertAgainAsItsOwnNetwork` and `WatchRoomTest.singleAddressesLeaveRoomForTheNetworksOfAnotherWatch` are expected to fail.
