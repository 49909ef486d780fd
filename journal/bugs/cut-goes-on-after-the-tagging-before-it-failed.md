# A cut went on after the tagging before it had failed, and deleted what it was to spare

- **Found by:** an independent test of deletion
- **How it showed:** On a full disk, a tagging and then a cut that spares its tag both got 202. The tagging failed for lack of
  room. The cut dropped all 600,000 links of the incident, in spite of a hold on the tag.
- **Cause:** Ending a tagging left the jobs behind it in the queue.
- **Fix:** In the same round, `TaggingFailures` fails each waiting cut or tagging whose predicate or holds may read that tag, with
  a reason that names the tagging. A cut that is ordered a moment later, or by a policy next week, has the same problem. So the
  metadata keeps the failed tagging, and such jobs get 409 until someone orders the tagging again or dismisses it. A refused
  policy shows in the status.
- **Test:** `TaggingFailuresTest`.
- **Cost:** The metadata has a new field, which earlier releases refuse. A failed tagging stops the cuts that read its tag until a
  person acts, even on a full disk.
