# The benchmark could kill a builder that held nothing

**Found by:** a run of the long tests on an overloaded machine.

**How it showed:** `BenchIT` failed once, because the killed node had no blocks.

**Cause:** Read, and not reproduced: the kill comes at a fixed second, and just after a cut has taken effect the new builder reports no blocks.

**Fix:** The kill waits until the builder holds some. The test, its load and its assertions are unchanged.

**Test:** `BenchIT.measuresARunThroughACutAndAKill`.
