# A name that held the text of an escape was printed like the escaped character

**Found by:** a review of the fix for invisible characters.

**How it showed:** The commands printed `admin` followed by U+034F, and `admin` followed by the six characters `\u034f`, alike.

**Cause:** The escape began with a backslash, which was itself printed as it was.

**Fix:** Text and CSV use the console's spelling, `‹U+034F›`, whose opening mark is spelled out too. Doubling backslashes would have changed Windows accounts and predicates.
JSON keeps its own escapes.

**Test:** `FormattingTest.aNameThatHoldsAnothersSpellingIsPrintedDifferently`. Two tests of the old spelling now demand the new one.

**Cost:** A script that reads invisible characters from the text output sees another spelling.
