# A pipelined request's body could be read without a bound while its token was checked

**Found by:** an independent review of the fixes.

**How it showed:** Only in a unit test. A connection that Vert.x had paused was read again, so the body would pile up outside admission control.

**Cause:** `PipelinedRequests` switched reading on with the last message that it released, after Vert.x had switched it off for an earlier one.

**Fix:** It switches reading on before the first.

**Test:** `PipelinedRequestsTest`.
