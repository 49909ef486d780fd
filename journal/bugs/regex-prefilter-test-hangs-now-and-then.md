# `RegexPrefilterTest` could hang for ever

**Found by:** a full run of the tests.

**How it showed:** The test's thread spun in RE2/J's `appendFoldedRange`, while it generated its random patterns.

**Cause:** Its pieces can spell a range such as `(?i)[a-😀]`, which includes U+1C80. RE2/J never returns from folding that. Nodes refuse such a pattern, but the test compiled it directly.

**Fix:** The generator leaves out what has both `(?i)` and such a range.

**Test:** `PredicateCompilerTest` shows that this very pattern is refused.
