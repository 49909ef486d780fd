# The console said "Nothing was done" of a change in doubt, and could upload a file twice

**Found by:** an independent review of the clients.

**How it showed:** A 503 and then a 429 gave "Nothing was done" for an upload that had been saved. It offered no retry, and choosing the file again counted its links twice.

**Cause:** Only the last try's refusal was explained, and each choice of a file made a new producer.

**Fix:** A change stays in doubt until it succeeds, and its refusals say so. A file keeps its producer until it is saved, even if the page is loaded again.

**Test:** `ConsoleTruthIT.anUploadInDoubtSaysSoAndCountsOnceIfItIsChosenAgain`.
