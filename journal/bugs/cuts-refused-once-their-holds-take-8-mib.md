# With a member away, cuts are refused once their copies of the holds take 8 MiB (open)

- **Found by:** the review of [the fix for an absent member](cuts-refused-for-good-with-a-member-away.md)
- **How it showed:** Under holds on 2,000 names, about the 80th cut since the member left got 409.
- **Cause:** A cut stays in the metadata until every member has purged it, and each has its own copy of the holds, with its own `now`.
- **Fix:** None yet. Only the rules of time zones are shared so far. Cuts would have to refer to one stored copy of each hold, which changes the format of the metadata and the archive.
- **Test:** `AcceptedJobsTest.cutsUnderLongHoldsGoOnHoweverLongAMemberIsAway`, which is expected to fail.
