# Python raised a final refusal for a batch that was saved

**Found by:** an independent test of the senders.

**How it showed:** A reply was lost, and the token was retired before the next try. The caller got a plain 401, sent
the batch again, and it counted twice.

**Cause:** The client raised its last refusal, and forgot that an earlier try had no sure outcome.

**Fix:** `Refusal.is_in_doubt` remembers that, for every kind of request. An exception from `send` also says how
many links are saved, and how many are in doubt.

**Test:** `test_a_refusal_after_a_try_without_a_reply_is_in_doubt`.
