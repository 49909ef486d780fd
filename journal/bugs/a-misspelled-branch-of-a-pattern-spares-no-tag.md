# A misspelled branch of a regular expression spared no tag

**Found by:** a review of the known limits.

**How it showed:** A cut that spared `^(case|incidnet)$` dropped the links with the tag `incident`.

**Cause:** The whole expression was sought among the stored tags, and one branch vouched for the other.

**Fix:** Each branch is sought by itself, as each word of a list is. An expression stays whole if it has over 64 branches, Unicode classes or flags in its middle, and so does an alternation that is repeated.

**Test:** `SparedTagsTest.aMisspelledBranchOfAPatternIsSoughtByItself`.
