# `matches` took `W` and `[Ww]` for the same at the start of alternatives

- **Found by:** an independent test of deletion
- **How it showed:** The cut `^host:([Dd]\d+|D[-_].*)$` dropped `host:d-prod`, and the hold `^host:(W\d+|[Ww]eb-.*)$` did not keep
  `host:web-1`.
- **Cause:** RE2/J 1.8 turns `[Ww]` into the letter W with a flag. When it factors a common first letter out of alternatives, it
  ignores that flag.
- **Fix:** `CapitalGuard` turns each capital into a class, which RE2/J compares correctly. The compiler asks for that in the formula, and only if the pattern can hold a capital letter. A stored job keeps its pattern, and so its
  meaning: a replica that applies it again drops the same links. Holds and policies are compiled for each cut, so they are right
  from now on. A mute with such a pattern stays wrong until it is lifted and ordered again.
- **Test:** `PatternMeaningTest`, which compares 3,000 random patterns with the JDK's engine.
- **Cost:** Such a pattern has fewer literals to search for, and so may run slower. It is [weighed as it was written](pattern-that-0.2.0-accepted-stops-all-cuts-and-restores.md).
