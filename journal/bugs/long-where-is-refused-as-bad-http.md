# A `where` with a list of 1,000 names was refused as "not valid HTTP"

**Found by:** an independent test of questions.

**How it showed:** A predicate of 18,567 characters worked in a dry run, and got 422 as the `where` of a question.

**Cause:** A request's line could have 16 KiB, which no document said.

**Fix:** It may have 112 KiB, which holds the longest predicate in ASCII with every character escaped, and a cursor. A
longer one is told so. Unfinished lines now wait on the heap, and refusals quote only the beginning of a path or a name.

With the longer lines, a flood on 5,000 connections then filled the heap: evicted connections are freed only after the
loop has read from all the others. So `EvictionBrake` makes reads small while more than 64 wait to be freed
(`EvictionBrakeTest`).

**Test:** `QuestionsOverHttpTest.theLongestPredicateFitsInAUrl`. The line that `whatIsNotHttpGetsAProblemAndNoMore`
sends grew with the limit.
