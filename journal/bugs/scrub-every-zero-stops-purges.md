# `scrub-every = 0s` kept a cut from being purged

**Found by:** an independent test of the operator's tools.

**How it showed:** A cut of one link was not purged after 45 s.

**Cause:** The setting had no minimum, so scrubs filled the maintenance loop without a pause.

**Fix:** A value under 1s stops the node at its start.

**Test:** `ConfigFileTest.scrubbingWithoutAPauseIsRefused`.
