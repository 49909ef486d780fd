# A sum of durations got 422 if it was negative and had a fraction of a second

- **Found by:** an independent test of deletion
- **How it showed:** `duration("1s") - duration("1500ms")` was refused. With `now` in it, an accepted hold could fail at a later cut, and then kept every link.
- **Cause:** The interpreter of dev.cel, which works out constants, fails on such a result.
- **Fix:** `ConstantFolder` adds and subtracts durations itself, within CEL's range.
- **Test:** `PredicateCompilerTest.aNegativeDurationMayHaveAFraction`
