# `send` could not load a large file over a slow link

**Found by:** an independent test of the senders.

**How it showed:** Over 10 Mbit/s, a file of 30 MB ended with exit code 3 after the link had carried 158 MB.

**Cause:** 32 batches shared the link and needed 13 s, and each try was cancelled after 8 s. Neither number ever
changed.

**Fix:** `UploadWindow` limits the bytes on the network as TCP does: it starts at 2 MiB, grows with quick replies,
and halves at a timeout. A large body's next try gets twice as long, up to the minute that a node allows. Python's
tries grow in the same way.

**Test:** `ProducerKeepsLinksTest.batchesThatShareANarrowPathAllGetThrough` and
`batchThatNeedsLongerThanAReplyGetsLonger`; `test_a_large_batch_gets_longer_on_a_slow_link`.

**Cost:** A new client needs three round trips to reach 16 MiB under way. After a paused node has caused timeouts,
the window has to grow again.
