# A hold that was confirmed over an idle connection was lifted by an older request

**Superseded** by [revisions](../revisions.md).

**Found by:** an independent test of [the fix for requests that the network held](request-held-by-the-network-lifts-a-newer-hold.md).

**How it showed:** A client gave up on a `DELETE`, set the hold again over an idle connection to another node, and got 200. The old request then lifted the hold.

**Cause:** The `PUT` looked old, so it counted as overtaken. It had nothing to change and succeeded, but the controller remembered only requests that were not overtaken.

**Fix:** The controller remembers every request of its own term.

**Test:** `ChangeFenceTest.aRequestThatLooksOldAndFindsWhatItAskedForOvertakesToo`.
