# Each node has a window of questions at each head

- **Decision:** A node sends a head only as many questions as its window allows, and the rest wait on that node. In a large cluster, rows always gather the small ones.
- **Stands:** yes.
- **Evidence:** Before and after in the simulation, and with 32 nodes on 13 cores: three runs after, and one before. Not on many machines.
- **Repeat it:** `PileOfQuestionsTest`, `QuestionWindowTest` and `ManyQuestionsTest`.

## The problem

On two of three [hard days](the-hard-day.md), over 20,000 repeated questions kept fresh answers away for minutes. Each remedy that we had began only after the harm, and ended at the first good news.
A gateway [held questions](slowest-batch-after-a-loss.md) once one had failed, and released all of them at the first answer. Rows [gathered](gathered-questions.md) only while the head's answers asked for it,
and never a question that stated a watermark, as all of the libraries' do. Views had neither. So every new, cold head got the whole pile within 30 ms.

## The rules

| Rule | Why |
|---|---|
| The least window is 512 divided by the number of nodes, and at least 8. | Sixty analysts fit into it, on one node or on sixty. |
| A prompt answer adds a question, if others wait. A late one takes half a question away, and so does one that expires in a ring that is behind. | The window doubles or halves in one round trip. |
| An answer is late if it waited longer for other things than for links, and at least 500 ms. The head's timeline says how long each was. | Fewer questions would not shorten a scan's round, or a view's rest. |
| Any other failure brings back the least window, and keeps its place for 100 ms. | A new head starts small, and one that is not ready is not asked as fast as it can decline. |
| Every 2 s, the window is cut back to twice what was used. | The window of one pile must not admit the next at once. |
| Tokens take turns, and within a token its clients. A token with no question at the head may exceed the window. | Analysts pass a program's pile, and its large lookups. |
| A client's newest question goes first, and none goes with less than 800 ms left. | In a queue that is too long, the oldest would all expire at the head. |
| Questions that allow a stale answer, and the cluster's own, have windows of their own. | A ring that is behind can answer the first, and no client may delay an alert. |
| A question's time runs from when it reaches the head's node. | A loop that is behind drops it unread. Clocks differ, so time on the wire is not counted. |

## The options

Only the first was measured. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Only make the head's work linear | Three piles on 32 nodes ended after 8 to 25 s. With heads of a quarter core, one kill still cost seven further terms. |
| A fixed window | One that is safe for a cold head allows a view with rounds of 3 s about 170 answers a second. |
| Call an answer late after a fixed time | Slow rounds would keep the window at its least, and refuse questions that the head could answer. |
| Refuse at the head | The refusal costs the head a request too. |
| Gather only above some rate | It is one more state that a failure resets, just when it is needed. |

## The results

With the [first rules](#a-wrong-guess), in `PileOfQuestionsTest`, 32 simulated nodes pay 0.225 ms for each end of a message, and 0.1 ms for each kilobyte. A program asks 22,000 questions within a second, beside 20 analysts.

| | Before | After |
|---|---|---|
| No fault: the pile is answered after | Nothing in 16 s, and up to 8 new ring epochs | 6.8 s |
| The analysts' longest gap | 16 s, the whole run | 0.4 s |
| The head is killed: the pile is answered after | The same | 5.6 s |
| The analysts' longest gap | The same | 0.6 s |

With real processes, 32 nodes on 13 cores got a scan of six million links and a pile of 22,000 questions. The 20 analysts had the program's token and address, so no turns helped them.

| | 0.4.0, one run | Now |
|---|---|---|
| The head is killed too: the pile is gone after | About 60 s | 10 to 20 s, in twelve piles of four runs |
| The analysts' longest gap, in the first pile, on cold nodes | 60 s | About 5 to 15 s, from counts of 5 s each |
| The same in the third pile | Not reached | 1, 3, 1 and 2 s |
| No fault, but reserved nodes of a quarter core: the pile is gone after | Not within 50 s | 15 to 20 s, in three runs |
| The analysts' longest gap | 48 s | 4, 2 and 0 s |

No role moved without a fault, but neither did one in that run of 0.4.0. In the long gaps the scan filled all cores, and the program got few answers too.

One run had clients that each ask again at once, and analysts with a token of their own. No role moved.

| Clients | Their answers a second | The analysts' median wait |
|---|--:|--:|
| 200 | 1,700 | 104 ms |
| 1,800 | 9,700 | 150 ms |
| 18,000 | 17,700 | 745 ms |

The feed of changes has no such window, only 16 permits on each node. It gave 142 pages a second to 30 readers, and 144 to 5,000. With 18,000 readers, right after the run above, it seems to have given none. Analysts were still answered.

## A wrong guess

At first a window grew only by half in a round trip, any answer was late 500 ms after its links, and a question that expired in the ring reset the window. The simulation, whose rounds are short, was content.
But beside a real scan a round trip takes seconds, so the window hardly left its least size, and analysts waited for 20 s. That run shared its machine with a second cluster, so the gain of the present rules by themselves is not known.

## The cost

In a large cluster every small question takes two more hops, and waits up to 25 ms if its gatherer has just sent. [The model](gathered-questions.md#the-options) put that at about 12 ms. It was not measured on real machines.
If a gatherer freezes, its row's questions wait until the head has left it out of the lineup, or the connection fails.
A burst of questions on an idle node takes a few round trips while the window grows. Under overload a client's questions are not answered in their order.
