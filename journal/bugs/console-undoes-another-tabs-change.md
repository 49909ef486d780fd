# One tab of the console undid another's change

**Found by:** an independent test of the console.

**How it showed:** One tab clicked **Lift** on a hold, a second tab widened that hold, and the first confirmed. The wider hold was gone. Replacing or removing a watch, setting a hold and dropping a view did the same.

**Cause:** The console read the revision just before it sent the change, so `If-Match` covered only the time on the wire.

**Fix:** The console reads the revision before it reads what it shows in a preview or a question. For a row of a live list, it reads the revision, reads the item again, and refuses if that differs from the row. Each question now shows the predicate or the watch.

**Test:** Four tests in `ConsoleRevisionsIT`, such as `aHoldThatAnotherTabWidensDuringTheQuestionIsNotLifted`.

**Cost:** A question opens after two short requests.
