# Changing a node's address leaves a cluster of two stuck for good

**Found by** an independent test of the operator's tools.

**How it showed.** After the guide's procedure, each node took the other for lost. Three nodes did the same if one came back from a stop of all at a new address.

**Cause.** Addresses came only from the metadata. Changing that needs a controller, and the controller needed the node that could not be called.

**Fix.** A node that nobody calls [asks to be called back](unreachable-shard-leader-stops-ingest.md), and gives its address. A peer that cannot call it at the known address, and that has no controller,
uses the new one for the time being (`controller.client.PeerAddresses`). It must be a member, and with TLS its certificate must match. `nodes add` still makes the change lasting.

**Test.** `PeerAddressesTest`.
