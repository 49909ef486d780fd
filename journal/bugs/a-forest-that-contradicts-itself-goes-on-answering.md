# A forest that contradicted itself went on answering

- **Found by:** an independent test of the core of 0.4.0, on a forest that [another bug](a-feeder-keeps-the-names-of-undone-rounds.md) had spoiled.
- **How it showed:** `histogram` counted -2 groups of one, and the builder's log had a failed check in `GroupFold`. The forest went on answering, and the status was healthy.
- **Cause:** Nothing checked the counts. The fold's check ran as read-only work, so it failed only its request, and the feed wrote a gap after five seconds.
- **Fix:** The head checks the counts of every result, and gives no answer from impossible ones. It and the builder report a contradiction, and the controller gives the generation up. [The design notes](../forests-that-cannot-be-trusted.md) have the choices.
- **Cost:** a pass over at most 36 counts for each ring message. It was not measured.
- **Test:** `FlawedForestTest`, for the counts of the main forest and of a view, and for the fold.
