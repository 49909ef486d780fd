# Requests that a paused node held undid newer changes

**Superseded in part** by [revisions](../revisions.md). The fence stands, without its margin of a second.

- **Found by:** an independent test of deletion
- **How it showed:** Clients sent to a paused node, hung up, and made newer changes through another. When the node woke, an old
  DELETE lifted the newer hold, and a cut dropped 100 held links. A mute, a policy, a webhook prefix and a revoked admin token
  came back, and a watch was removed.
- **Cause:** A change carried nothing that placed it in time, so the controller applied whichever came last. The gateway also
  served requests whose clients had gone.
- **Fix:** Every change gets a fencing token from the active controller (`ChangeGate`). After that the gateway polls its sockets,
  and goes on only if the client is still connected, has had no 503, and cannot have waited 4.5 s in a pause. So whatever the
  client sends next has a higher token. `ChangeFence` remembers the highest token for each subject, and lets a lower one, or one
  of another term, succeed only if it has nothing to change. Clients need no new header. Two secrets within one second count as
  concurrent, so that a flood of requests cannot keep a token from being revoked.
- **Test:** `ChangeGateTest` and `ChangeFenceTest`.
- **Cost:** One more round trip to the controller for each change. A change gets 503 if the controller changes between its two
  steps, or within a second after a long pause of its node. The protocol has a new message.
