# A Python client hung in a child that was forked while another thread was sending

**Found by:** an independent test of the senders.

**How it showed:** The child's `send` never returned.

**Cause:** It inherited a lock that was held, without the thread that held it.

**Fix:** Every client gets new locks after a fork.

**Test:** `test_a_process_that_is_forked_amid_a_send_can_send`.
