# An old failure gave two taggings that read each other's tags the wrong order

- **Found by:** the review of [the fix for their order](taggings-that-read-each-other-are-repeated-in-the-wrong-order.md), and an independent test of deletion
- **How it showed:** Two such taggings failed together. If the second had also failed long before, and been dismissed, it could be ordered again ahead of
  the first, and so matched nothing. The same happened once the first one's original try had been retired.
- **Cause:** `TaggingFailures` guessed a tagging's first try from the jobs that were still in the metadata.
- **Fix:** A tagging that repeats a failed one stores the number of the first try.
- **Test:** `TaggingFailuresTest.neitherADismissedFailureNorARetiredOneChangesThatOrder`
- **Cost:** A job has a new stored field, `firstTry`.

Two neighbouring cases stay as they are. A cut that is ordered after a tagging was *cancelled* is accepted, because a cancellation is a person's decision, and is
in the audit log, as the dismissal of a failure is. A dry run does not see a tagging that has yet to take effect: it is exact at its watermark, and the
`max_dropped` that the command takes from it stops a cut that would drop more.
