# Watermarks went back for a client after a status or a dry run

**Found by:** an independent test of the clients.

**How it showed:** A client was shown watermark 2 by `status` or a Java dry run, and its next stale answer was at 1. In Python, a caller's lower `min_watermark` did the same.

**Cause:** Each method had to note its reply's watermark by itself, and several did not. Python let the caller's value replace the client's.

**Fix:** Both libraries note the watermark in the one place that every reply passes, and Python sends the higher of the two values. The console does
the same for every reply but the status, which it polls unasked in order to show the lag.

**Test:** `RingstreamTest.aWatermarkCountsWhicheverReplyShowsIt`, and `test_no_question_asks_for_less_than_any_reply_has_shown` in Python.

**Cost:** After `status`, a stale question is refused until the ring has reached the status's watermark.
