# A CSV tree that the Java client exported loaded as other names

**Found by:** an independent test of the fix that restores spelled-out characters.

**How it showed:** A name whose own text was `domain:x‹U+202E›` was loaded as another name, and two entities became one.

**Cause:** A node restores spellings in every exported row, but only the command and the console spelled out the mark `‹`.

**Fix:** The library's export spells the mark out, and the command adds only the invisible characters.

**Test:** `aNamesOwnTextIsNotTakenForASpelledOutCharacterWhenItsCsvIsLoaded`, among the tests of exports.

**Cost:** A CSV that 0.2.0 exported has no such spelling, so a name in it with that text still loads as another. Export it again, or as NDJSON.
