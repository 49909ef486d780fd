# The commands printed some invisible characters as they were

**Found by:** an independent test of the commands.

**How it showed:** An account whose name held U+034F, a variation selector or a Hangul filler was printed just like the
real account.

**Cause:** The rule went by Unicode's general categories, and these characters are marks and letters.

**Fix:** As in the console, every default ignorable character is spelled out, and so are the empty Braille cell, all
spaces but the plain one, and private and unassigned characters.

**Test:** `FormattingTest.charactersThatAreDrawnAsNothingOrAsASpaceAreSpelledOut`.
