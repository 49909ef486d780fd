# `watch remove` did not overtake a request that was still on its way

**Found by:** an independent review of the clients.

**How it showed:** By reading. After a `watch add` in doubt, `watch remove` said that there was no such watch, and the watch could appear afterwards.

**Cause:** The command sent nothing for an id that it did not see, so the controller had no later change by which to refuse the earlier one.

**Fix:** It always sends the request, as `hold lift` and `policy remove` do.

**Test:** `WatchCommandTest`.
