# A paused controller woke, and posted to a webhook that had been withdrawn

**Found by:** an independent test of watches.

**How it showed:** The active controller was paused for 5 s. An admin withdrew the prefix and removed the watch through
its successor. The old one woke and made a new post, with the webhook's credentials.

**Cause:** The overdue retry timer fired before the node learnt that it no longer led.

**Fix:** `WebhookDispatcher` posts only under a lease: a majority has confirmed its leadership, in answer to a request
of the last second.

**Test:** `WebhookLeaseTest`.

**Cost:** One confirmation a second while posts are made, which delays the first post by about 10 ms.
