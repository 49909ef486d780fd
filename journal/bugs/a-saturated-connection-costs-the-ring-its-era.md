# A saturated connection cost the ring its era

**Found by:** `SlowRingIT`.

**How it showed:** With 20 KB a second from the head to the builder, the ring fell 1.16 to 1.35 million links behind.

**Cause:** The first guess was that the senders were not throttled. But the lag was more than all that was sent under the fault.
The connection was given up as silent, the lost message cost a ring epoch, and the ring began its era again. Everything since the last checkpoint then counted as lag.

**Fix:** `platform.rpc.SaturatedLanes` sends a connection's requests through a third node for 30 s. It does so if a ping behind an overdue call of the ring takes a second, or the connection falls silent,
while a ping through that node and one on an idle connection return. The ring's open calls are sent again, and are still served at most once.
A first version had only the pings, and lost the race against the silence where the replies filled the line.

**Test:** `SlowRingIT.lagStaysBoundedBehindASaturatedConnection`, which passed 3 runs of 3, and `SaturatedLanesTest`.

**Cost:** Up to three pings each half second while a call of the ring is overdue, and a third connection to that node. A message that is lost on a broken line, or to a paused node, is reported about a second later.
Other calls on a saturated connection fail once when the detour begins. Every 30 s the direct line is tried again, which costs some seconds if it is still narrow.

**Still open:** A cluster of two has no third node. A node whose every line is narrow is not marked as slow. A broken line still costs a ring epoch.
In the first run, when only the ring's calls could begin a detour, a home lacked its files for long enough to cost a ring epoch. The two later runs had none.
