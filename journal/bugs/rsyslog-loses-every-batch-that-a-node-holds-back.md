# rsyslog dropped every batch that got 429 or 503

**Found by:** an independent test of the sources and senders.

**How it showed:** 1,200 of 3,000 links arrived under a token's rate.

**Cause:** rsyslog 8.2302 never looks at the status, and takes JSON without `items` for a final fault.

**Fix:** Its temporary refusals keep their status and body, and end one byte short. [Refusing shippers](../refusing-shippers.md) has the other options.

**Test:** `RsyslogIT`, with the real program.

**Cost:** A new connection for each such refusal.
