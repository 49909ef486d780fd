# A request that a short partition held back lifted a newer hold

**Superseded** by [revisions](../revisions.md).

**Found by:** an independent test of the clients.

**How it showed:** A client lost one node for nine seconds. It hung up on its `DELETE`, repeated that elsewhere, and set the hold anew. When the network healed, its kernel delivered the old request. The hold was lifted, and a cut dropped 100 held links.

**Cause:** The gateway took an open socket for a client that still waits. But the hang-up arrives a round trip after the request, so the old request got the newest [fencing token](late-request-undoes-newer-hold.md).

**Fix:** A request cannot have been sent before its connection was opened, or before the last reply on it. The token now carries that time. The controller takes the request for overtaken if the same secret has asked about its subject over half a second later, or another one over 4.5 s later. Those margins let a revocation through a flood of requests: within them, a request that was given up on looks like the repeat of one that the flood has overtaken.
The 503 closes the connection, so that a repeat is young. The Java client repeats at the same node, and the Python client discards what it could not send.

What is left cannot be fixed in the node. A request that a proxy held, and sends over a new connection, is the same packets as a fresh one. So is one that the network held together with the last packet of the TCP handshake; with TLS that cannot happen. Only the client can tell, and [the project's own now do](change-held-by-a-proxy-undoes-a-newer-one.md).

**Test:** `ChangeFenceTest.aLiftThatTheNetworkHeldDoesNotLiftTheNewerHoldButItsRepeatDoes`, `ChangeGateTest.aChangeIsAsOldAsTheSilenceOnItsConnectionWhichItsRefusalEnds` and `RingstreamTest.aChangeThatWasRefusedForItsIdleConnectionGoesToTheSameNodeAgain`. `ChangeFenceTest.aLiftThatAProxyHeldDoesNotLiftTheNewerHold` and `aLiftThatWasGivenUpOnAtOnceDoesNotLiftTheNewerHold` are expected to fail.

**Cost:** A change on an idle connection gets 503 if its subject was changed, or the active controller was replaced, in the meantime. A pool can get one for each of its idle connections. An upload that takes over 4.5 s can be refused again and again while others keep changing the same watch.
