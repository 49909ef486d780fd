# Forests that cannot be trusted

- **Decision:** The finalize marks every forest that has run at the third feature level, and each is replaced while it answers. A forest that is seen to contradict itself is given up at once.
- **Stands:** yes. The checks find only some wrong forests.
- **Evidence:** The simulation, and one upgrade of seven real nodes whose forest 0.4.0 had spoiled. No rebuild was timed at scale.
- **Repeat it:** `FlawedForestTest`.

## The problem

In 0.4.0 [a takeover could make groups wrong](bugs/a-feeder-keeps-the-names-of-undone-rounds.md), and they stayed wrong on disk. The links are right, so a build from them is the cure. What was open is when to build, and what to answer meanwhile.

## A forest of 0.4.0

| Option | Verdict |
|---|---|
| Build when the first node is upgraded | An old node that feeds the new forest could spoil it again, and the old release cannot read a mark. |
| Build only a forest that has had a takeover | The metadata forgets its terms at each ring epoch. |
| Order a cut of `false` at the finalize, as the review of older links does | A cut that changes no view's links keeps that view's generation. It can also be cancelled, or fail for lack of room, and nothing would remember the debt. |
| Give the forests up at the finalize | Every cluster would be without answers for as long as a cut takes, though few forests are wrong. |
| **Mark each generation, and replace it as an outgrown one is** | Chosen. The mark (`ForestFlaw`) ends only with its generation, so a new controller, a failed build or a job cannot lose it. |

A cluster that comes from the second level has had no takeover, and keeps its forests. While the mark stands, every cut builds: one that took effect in place would make the replacement start again.

## A contradiction

Such a forest is known to be wrong, so here waiting is better than answering. The controller discards it as it does after an accepted gap.

| Check | Where | Why there |
|---|---|---|
| No bucket has fewer than no groups, the buckets add up, and they can hold the entities | The head, for every result | The answer that would show the contradiction is never given. |
| A group's size in an event is the one that the events before it left | The builder, as it folds a step of the feed | In a large forest the counts have too much slack, and this check has none. |

A stage that "lacks its piece" while it lists members is a contradiction too, and was the commonest sign in the simulation. It is not reported: the piece may come from a client's cursor, and no client may be able to make the cluster give up its forest.

A false alarm would cost as long without answers as a cut takes. So every seed of the simulation fails if a node reports a contradiction.
The report is a new message, so below the fourth level the head only refuses while the counts are impossible, and the status asks for the finalize. A cut of `false` would not always do: it waits for the watches' check in the forest that refuses.

On the real nodes, 0.4.0 had 52 of 100 groups wrong. After the rolling upgrade that forest refused. Within two seconds of the finalize it was given up, and two seconds later all 100 groups were right, as they were in the view's new generation.
