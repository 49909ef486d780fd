# A time zone that only one node knew stopped the others at every start

- **Found by:** an independent test of deletion
- **How it showed:** A cut named `America/Coyhaique`. The two nodes with older rules stopped, and stopped again after a restart.
- **Cause:** Only the node that was asked checked the name, and every replica then looked it up.
- **Fix:** [The formula carries the zone's offsets](replicas-with-other-zone-rules-cut-different-links.md), and no replica looks
  the name up.
- **Test:** `TimeZoneTest.aReplicaUsesTheRulesOfTheNodeThatCompiled`.
