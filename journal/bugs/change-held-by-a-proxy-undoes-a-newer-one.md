# A change that a proxy held undid a newer one

**Superseded** by [revisions](../revisions.md).

- **Found by:** the project's own review of [the fix for requests that the network held](request-held-by-the-network-lifts-a-newer-hold.md)
- **How it showed:** A proxy held a `DELETE` of a hold. The client gave up, the hold was set anew, and the proxy then sent the request over a new connection. It lifted the hold.
- **Cause:** A node knew a request's age only from the silence on its connection.
- **Fix:** The command, the libraries and the console say when they sent a change, in `Ringstream-Sent`. The request counts as at least that old. Replies give the cluster's time, by which a client corrects its own clock, so a clock that is behind costs one 503 at most.
- **Test:** `ChangeGateTest.aChangeThatAProxyHeldIsAsOldAsItsClientSays` and `RingstreamTest.aChangeSaysWhenItWasSentByTheClustersClockOnceItKnowsThat`
- **Cost:** Two new headers, both optional.
- **Still open:** A client that does not send the header has no such protection (`ChangeFenceTest.aLiftThatAProxyHeldDoesNotLiftTheNewerHold`, expected to fail). A client's very first request looks younger by as much as its clock is ahead.
