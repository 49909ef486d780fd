# A late request without a revision brought back a policy, or let somebody in

**Found by:** a review of the documented limits.

**How it showed:** A request that a proxy had held could set a policy again that had since been narrowed or removed, widen a token's limits, lengthen its life, undo a shut-out, or restore older settings of the sign-on.

**Cause:** Without `If-Match`, a held request and a new one are the same bytes.

**Fix:** Those changes now get 409 without the header. A first setting, a repeat, a removal of a policy, a revocation and a shut-out need none. A late request for a token's secret was harmless already, since a secret that has ended is refused.

**Test:** `RevisionsIT.aLateRequestWithoutARevisionBringsNoPolicyBack` and `aLateRequestWithoutARevisionLetsNobodyIn`.

**Cost:** A script that makes those changes over plain HTTP must read the `ETag` first.

**What remains:** Watches, views, jobs, mappings, names and the webhook prefixes can be changed without the header, because plain requests for them are in daily use. So can a backup policy, unless it is to keep fewer backups. The table of revisions forgets a subject after 10,000 others have changed.
