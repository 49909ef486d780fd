# `kafka` stopped for good at one forbidden sensor, if its token stated the zone

**Found by:** an independent test of shippers.

**How it showed:** The command ended with code 2 at every start, and none of 19 good messages was saved.

**Cause:** It read messages without the token's facts, called them sound, and so found none to blame for the refusal.

**Fix:** After a refusal, its search for the bad messages asks the cluster by dry runs about those that it cannot read itself. That holds for unreadable messages too, which were found one for each sending. Fetching the token's facts was the other choice, but they can change while the command waits, and older nodes do not give them.

A compressed message that only the cluster refused could stop it too, since its lines were counted in its packed bytes. A message that is alone now takes the blame.

**Test:** `BatchSenderTest`.

**Cost:** A few dry runs for each bad message, and none while all are good.
