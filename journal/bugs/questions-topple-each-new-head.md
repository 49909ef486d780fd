# Questions topple each new head

- **Found by:** a study of overload, with 32 nodes whose reserved ones had a quarter of a core each.
- **How it showed:** with no fault, 22,000 repeated questions made the ring begin four terms in 50 s. Analysts got 0.1 answers a second. Three times the log blamed the bandwidth, and a replay followed.
- **Cause:** nothing bounded what the gateways sent to a head. A flooded head looked silent or slow, and its cold successor got the whole pile at once. The head also acknowledged the builder's results on its full loop, so they seemed to be stuck on the wire.
- **Fix:** [a window of questions](../question-windows.md) on each gateway, and [a budget for moves](../move-budget.md). A head's node acknowledges a result as it arrives.
- **Test:** `PileOfQuestionsTest`, `QuestionWindowTest`, and `RingReconcilerTest.slownessThatFollowsTheRingMovesItOnlyAFewTimesUntilItKeepsUp`. The early acknowledgement has no test of its own.
