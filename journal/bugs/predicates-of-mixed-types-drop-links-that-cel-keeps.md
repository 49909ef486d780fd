# Predicates that mix types were true where CEL says false, or fails

- **Found by:** an independent test of deletion
- **How it showed:** `tags == dyn({"x": 1})` matched the tags `["x"]`, and `[time, duration("1s")].exists(x, x > duration("2s"))`
  matched every link.
- **Cause:** The compiler relied on CEL's checker, which allows anything once a type is `dyn`. It took a map's keys for a list,
  and kept timestamps and durations in one form.
- **Fix:** `LinearTime` knows which of the two it is. Comparing one with the other, adding two timestamps, and using a map as a
  list get 422.
- **Test:** Six more cases in `PredicateCompilerTest.refusesWithThePlaceAndWhatToDo`.
- **Also:** `!dst.matches(r"\p{Cyrillic}")` was true of U+1C80, since RE2/J's Unicode tables are older than that letter. The formula now
  carries each class's characters by the JDK's Unicode (`UnicodeClasses`), at about 2 KB for `\pL`. The test is
  `PatternMeaningTest.unicodeClassesHaveTheCharactersOfTodaysUnicode`.
- **Still open:** a pattern with `(?i)` keeps the old tables. RE2/J never returns from folding the case of a range that includes U+1C80, and
  has no way to turn folding off for a part of a class. `soTheyHaveWhereCaseIsIgnored` shows it.
