# The dead relay of a saturated connection was not replaced for half a minute

**Found by:** an independent test of [the detours round saturated connections](a-saturated-connection-costs-the-ring-its-era.md).

**How it showed:** After the third node was killed, answers stopped for 25 s or more.

**Cause:** `SaturatedLanes` looked for no other detour until the 30 s of the first were over. That rule keeps a slow network from breaking its connections again and again.

**Fix:** When a detour fails, the third node is pinged on an idle connection. If it does not answer there either, the search begins again at once.

**Test:** `SaturatedLanesTest.aDetourWhoseThirdNodeIsDeadIsReplacedAtOnce`.
