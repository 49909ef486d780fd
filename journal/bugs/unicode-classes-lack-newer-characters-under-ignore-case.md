# Under `(?i)`, Unicode classes lacked the characters of newer versions of Unicode

- **Found by:** the comparison of `matches` with a second engine
- **How it showed:** `(?i)\p{Cyrillic}` did not match U+1C80, so a hold with it did not keep such a name.
- **Cause:** RE2/J's tables are old. Without `(?i)`, a class is written out as the JDK's ranges, but RE2/J never returns from folding the case of some of those.
- **Fix:** The compiler works out the whole class itself, with its other items and its folding (`CaselessClass`). The formula stores the result, which runs
  with `(?i)` switched off. Stored jobs keep their meaning.
- **Test:** `PatternMeaningTest.soTheyHaveWhereCaseIsIgnored`, and the cases with `(?i)` in `unicodeClassesHaveTheCharactersOfTodaysUnicode`
- **Cost:** Such a class takes a few milliseconds to compile.
