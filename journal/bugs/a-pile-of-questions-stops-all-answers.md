# A pile of questions stops all answers

- **Found by:** [the hard days](../the-hard-day.md) on 64 machines. A study of overload then repeated it with 32 nodes on one machine.
- **How it showed:** after a burst of links, 22,000 repeated questions and one kill, analysts got next to no answers until the pile's clients gave up. Rounds of 20 ms took 2 to 4 s, and most cores were half idle.
- **Cause:** the head's work was quadratic. Its tick gave each unresolved question a lookup of its own, and the end of each lookup walked all waiting questions twice. It also counted a question's time from when it read it, and so worked for askers who had left.
- **Fix:** `PendingQueries` keeps an index for each kind of event, so an event visits only the questions that it concerns. A failed lookup is repeated in eight parts, and at most 64 are repeated at once.
  A question's time runs from its arrival at the node. [Windows](../question-windows.md) keep the pile on the gateways.
- **Test:** `RingHeadTest.aPileSharesItsLookupsAlsoWhenTheyFail` and `aQuestionThatRanOutOfTimeInTheLoopsQueueIsNotRead`. They count lookups. No test counts the head's steps.
