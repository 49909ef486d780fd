# Slow bodies, sent with no token, took all of a node's connections

**Found by:** an independent test of access control.

**How it showed:** Half of 10,600 connections sent slow bodies to a route that refused them, and half to the route that
needs no token. Nine of ten new clients were closed before they could ask.

**Cause:** Only a group with more than half of the connections lost any, and a caller without a token had two groups.
Connections that waited for a reply or for a held refusal were in no group, so a token could take them all that way.

**Fix:** At the limit, requests that have shown no valid token go first. That includes the refusals that are held while
the controller is silent. An eighth of the connections is kept for those that are new or idle, at the expense of the
token that has the most under way.

**Test:** `FloodWithoutATokenTest.slowBodiesOnTwoRoutesLockNobodyOut` and `norDoesATokenWhoseBatchesWait`.

**Cost:** When over seven eighths of the connections are busy, a new one closes a busy one, whose client sends again.
