# `kafka` lost an unread message once its mapping was put right

**Found by:** an independent test of the fixes to senders.

**How it showed:** A mapping was changed by mistake, and `kafka` ended. With the mapping put back, the next run neither saved the unread message nor made it a dead letter.

**Cause:** The dead letter was left to the next run. Its retry saves nothing, and its receipt comes from a new parse.

**Fix:** The run that gets the first receipt writes the dead letters before it ends. Sending with `on_error=fail` would not do: that refuses only the format `links`.

**Test:** `BatchSenderTest`.

**Cost:** A receipt names five records. Beyond those, the rest of the batch becomes dead letters, saved or not.

**What remains:** The loss is still possible if that receipt never arrives, or the command is killed before the dead letter is written, and the mapping is then put back. Closing that needs the shards to keep a batch's first receipt. The next run also counts the message's links as saved.
