# One record of Zeek's, or one cut row, stopped a collector

**Found by:** an independent test of the fixes to log formats, before their release.

**How it showed:** A request with a JSON record of `signatures`, `config`, `unknown_protocols` or `telemetry_histogram`, or with a cut row under its header, got 503 at every retry.

**Cause:** Those logs were not known by their fields. Any row of another length was taken for another log's, and waited for its columns.

**Fix:** The four logs are known by their shapes. A shorter row that has no other known layout, and whose cells fit the header's `#types`, is unreadable and does not wait.

**Test:** `NoSilentDropsTest`.

**What remains:** A record without `_path` from any other log that has neither a known field nor `id.orig_h`, such as `traceroute`, waits for a default format. Its fields could be those of a link.
