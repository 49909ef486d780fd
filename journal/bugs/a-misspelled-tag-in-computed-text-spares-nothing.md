# A misspelled tag in text that a cut computes spared nothing

**Found by:** an independent test of the fixes.

**How it showed:** Of 16 ways to write a misspelled exception, five dropped the tagged links: those like `t == "case-" + sensor`, `"a,b".contains(t)` and `t >= "case_"`. Seven failed the cut, and four were refused.

**Cause:** The [check for missing tags](../protected-links.md) knew a list of forms, and ignored every other test.

**Fix:** Every test that compares a tag with spelled text is now sought among the links, in whatever form. If it also reads the link's other fields, no declared tag stands in for such a link.

The first idea was to stop there. But a link with the tag `noise` makes `t >= "case_"` true, and one with `a` does the same for `"a,b".contains(t)`, so the misspelled part would still pass.
Ranges, texts that are searched for the tag, and tests of two tags at once therefore always count as missing. The cut fails if it would drop a tagged link, and says how to name the tags.
That also fails such a cut if it is spelled right, which loses nothing.

One branch of a regular expression still vouches for the others, as in `t.matches("^(a|b)$")`.

**Test:** `SparedTagsTest` and `EvidenceIT`.
