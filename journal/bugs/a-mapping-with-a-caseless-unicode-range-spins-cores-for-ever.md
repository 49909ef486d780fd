# A mapping with `(?i)` and a wide range of characters spun a core for ever

**Found by:** an independent test of the limits on memory.

**How it showed:** Each try to store such a mapping got 503, and left a thread spinning.

**Cause:** RE2/J 1.8 never returns from folding the case of U+1C80 to U+1C88. Predicates were guarded against that, and mappings were not. Mappings also lacked the guard against RE2/J taking `W` and `[Ww]` for the same.

**Fix:** Both guards are now in the package `regex`, which predicates and mappings share. A mapping is refused only if `(?i)` applies to one of those nine characters. The predicates' wider rule would have broken stored mappings that have Japanese words beside `(?i)`.

**Test:** The cases with `matches` in `MappingTest`.

**Cost:** None.
