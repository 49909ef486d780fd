# A node that had been paused saved logs under the old assets, mapping and site

**Found by:** an independent test of names.

**How it showed:** An admin replaced the assets and a mapping, and gave a token a site, while one node was paused. Batches that were sent
to that node afterwards got 200, and their links kept the old names for good.

**Cause:** A change waited 1.5 s for each node and passed over those that did not reply. The gateway named links by its cached metadata, of unknown age.

**Fix:** Before a gateway parses a log, it reads the newest version of the metadata from the controller, and waits until it has that version.
All batches that are waiting share one read. The formats `links`, `csv` and `edges` keep their names, so they do not wait.

Two other designs lost. A lease, which a change waits out, rests on clocks that stand still while a machine is suspended, and would outlast the change's reply.
A version in each batch, which the shards check, needs every shard's leader to have heard of a change before that is confirmed, so one shard without a leader would block all changes.

**Test:** `NamingRulesTest`.

**Cost:** A batch of a log waits for one more round trip to a majority of the controller. While there is no active controller, it is refused before it is parsed, where it used to be saved and left in doubt.
