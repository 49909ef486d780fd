# Fluent Bit's Windows events got the time of shipping, and CEF's `dtz` was ignored

**Found by:** an independent test of the sources and senders.

**How it showed:** A logon was two months late, and a connection one hour early.

**Cause:** `@timestamp` came before `TimeCreated`, and nothing read `dtz`.

**Fix:** Both mappings use those fields. FortiGate's `tz` is still not read.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
