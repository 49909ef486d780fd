# A viewer's pattern with many alternatives stopped nodes

**Found by:** an independent test of the fixes for deletion.

**How it showed:** A pattern of 1,900 empty alternatives, repeated 120 times, was accepted and overflowed the stack. No release had this bug.

**Cause:** [The written pattern was weighed](pattern-that-0.2.0-accepted-stops-all-cuts-and-restores.md), at 363 instructions, but the one with separated alternatives was run, which had 912,123.

**Fix:** The separated pattern may have 5,000 instructions, which is enough for a plain list of names. [A later workaround](bound-on-patterns-voids-a-hold-of-0.2.0.md) does not make patterns grow at all.

**Test:** `PatternMeaningTest.noAcceptedPatternRunsAsAHugeProgram`.
