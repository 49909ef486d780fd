# `send --follow` counted a batch twice if it was killed and then given another token

**Found by:** a review of the first fixes to `send --follow`.

**How it showed:** The open batch was sent again with a warning. After a stop of some weeks there was not even that.

**Cause:** Producers belong to a token and are promised for a week, so the cluster took the retry for a new batch.

**Fix:** One token cannot ask what another has saved, so the command ends with code 2, names the lines, and asks for the
old secret or for `--resend-open-batches`. It does so too for a batch that is over a week old. A batch whose every try
was refused is stored as surely unsaved, and any token may send it.

**Test:** `FollowerTest.aBatchInDoubtIsNotSentWithAnotherSecretUnlessThatIsAskedFor`, and the two after it.

**Cost:** A command that is killed and then given a rotated secret needs the option once.
