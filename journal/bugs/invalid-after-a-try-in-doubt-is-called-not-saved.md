# A 422 after a try in doubt was reported as "not saved"

**Found by:** a review of the fixes to the libraries.

**How it showed:** By reading. A batch that 0.2.0 saves without a reply can get 422 from the next version, and so can a
retry that a proxy cuts short. The sender then repairs the batch and sends it again, and it counts twice.

**Cause:** Both libraries took it that what is invalid always was.

**Fix:** Any refusal after a try in doubt is in doubt. A try that got no connection leaves no doubt about later
refusals, so one dead node does not make every bad batch doubtful.

**Test:** `ProducerTest.refusedBatchIsInDoubtOnlyIfATryOfItsOwnWas`, whose last case required the old answer;
`nodeThatAcceptsNoConnectionLeavesNoDoubt`; and Python's `test_an_invalid_batch_is_in_doubt_only_after_a_try_that_may_have_arrived`.
