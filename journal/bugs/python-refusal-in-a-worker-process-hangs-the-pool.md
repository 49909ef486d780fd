# A `Refusal` in a worker hung Python's pool

**Found by:** an independent test of the sources and senders.

**How it showed:** `map` never returned.

**Cause:** The exception could not be unpickled, nor could the client's two warnings.

**Fix:** All three have `__reduce__`.

**Test:** `test_a_refusal_and_the_warnings_can_leave_a_worker_process`.

**Cost:** None.
