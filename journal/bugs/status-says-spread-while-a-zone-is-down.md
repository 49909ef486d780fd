# The status said that all was spread while a zone was down

**Found by** an independent test of storage.

**How it showed.** With one of three zones down, `spread` stayed true until replicas began to move.

**Cause.** It went by the placements alone.

**Fix.** It is true only if every member of the controller and of each shard is also up, with a complete replica.

**Test.** `ZoneWarningsTest.nothingIsSpreadWhileAZoneIsDownOrIsBeingRefilled`.

**Cost.** `spread` is also false while a single node with replicas restarts.
