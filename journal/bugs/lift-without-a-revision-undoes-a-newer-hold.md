# A late request without `If-Match` lifted a newer hold

**Found by:** independent tests with a proxy that holds requests.

**How it showed:** A proxy held a plain `DELETE` of a hold. The hold was set again, the proxy passed the request on, and the next cut deleted all 100 held links.

**Cause:** The header was optional. Without it, a late request and a new one are the same bytes.

**Fix:** The controller refuses a client's request to lift or change a hold that is in force, unless it states a revision. Setting a new hold, or the same one again, needs none, so protecting links stays one request. The status is 409 and not 428, because older nodes and libraries know only the existing codes.

**Test:** `RevisionsIT.aRequestThatAProxyHeldNeitherLiftsNorNarrowsTheNewerHold`.

**Cost:** Scripts, and clients older than 0.3.0, must add the header. A late request without it can still set a lifted hold again, or undo a change to another kind of subject.
