# `matches` took `W` and `[Ww]` for the same at the start of alternatives

- **Found by:** an independent test of deletion
- **How it showed:** The cut `^host:([Dd]\d+|D[-_].*)$` dropped `host:d-prod`, and the hold `^host:(W\d+|[Ww]eb-.*)$` did not keep
  `host:web-1`.
- **Cause:** RE2/J 1.8 turns `[Ww]` into the letter W with a flag. When it factors a common first letter out of alternatives, it
  ignores that flag.
- **Fix:** `AlternativeSeparator` puts an empty group in front of each alternative, which prevents the factoring. The compiler asks for that in the formula, and only if the pattern can hold a capital letter. A stored job keeps its pattern, and so its
  meaning: a replica that applies it again drops the same links. Holds and policies are compiled for each cut, so they are right
  from now on. A mute with such a pattern stays wrong until it is lifted and ordered again.
- **Test:** `PatternMeaningTest`, which compares 3,000 random patterns with the JDK's engine.
- **Cost:** Such a pattern shares no prefixes, and so runs slower. It is [weighed as it was written](pattern-that-0.2.0-accepted-stops-all-cuts-and-restores.md).
