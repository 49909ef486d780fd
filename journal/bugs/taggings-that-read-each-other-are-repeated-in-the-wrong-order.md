# Taggings that read each other's tags were repeated in the wrong order

**Found by:** An independent test of the last repairs.

**How it showed:** Two such taggings failed, and the first failed again. The refusal then asked for the second, which matched nothing, and a cut dropped the links that both were to protect.

**Cause:** The order of failures was that of their numbers, and a repeat has a new number.

**Fix:** A failed repeat keeps the place of the first in its run of failed tries. A failure of the same tagging that was dismissed earlier counts in that run too.

**Test:** `TaggingFailuresTest.taggingsThatReadEachOtherKeepTheirOrderAfterASecondFailure`
