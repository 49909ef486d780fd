# Rows gather the questions of a crowded head

- **Decision:** In a large cluster, the head says in its answers when it is crowded. Small questions then go through a node of their row, which passes them on together every 25 ms.
- **Stands:** in part. Rows now [always gather](question-windows.md), and the head no longer says that it is crowded.
- **Evidence:** Before and after, in [the model of 64 machines](hubs.md#what-each-change-gained), three seeds each.
- **Repeat it:** [experiments/round-model](../experiments/round-model/README.md), with `-Dquestions=1200`. `ManyQuestionsTest` counts the requests, and kills a gatherer.

## The problem

The head shares its reads of the controller, its lookups and its ring messages among all waiting questions. But each question was still a request of its own, at 0.45 ms.
At 1,500 questions a second the model's head was overloaded: answers took 3 s, and the controller moved it to another node. Analysts who pause for 100 ms ask faster when answers are faster, so sixty of them already ask about 500 a second.

## The options

| Option | Verdict |
|---|---|
| Each gateway batches its own questions | With 64 gateways, each has a question only every 50 ms. |
| Rows always gather | It would add about 12 ms and two hops to every question, to save the head 8% of its core at the usual load. |
| **Rows gather while the head asks for it** | Built. It asks from 600 questions a second on, or from 150 if its core is nearly full, and then for 5 s. |

A gatherer is a home, for which every round waits anyway, so its loss adds no new kind of gap. A question that it fails is asked again directly. Each gathered question keeps its own token, time limit and refusal.
Questions about many names, or that accept a stale answer or name a watermark, are never gathered, because they could hold up the others.

## The gain

1,200 questions a second, beside 30,000 links. The seeds differ in the speed of the head's machine.

| | The head's requests a second | A question, median/p99 in ms |
|---|---|---|
| Directly | 1,561, 1,678, 1,423 | 192/527, 30/67, 1,642/1,951 |
| Gathered | 845, 861, 835 | 43/92, 36/71, 54/194 |

On the quickest head, gathering costs 6 ms. At 190 questions a second the head has about 500 requests, so six times the questions bring it 1.7 times the requests.

## What stands in the way

The head still decodes each question and encodes each answer, with the positions of all shards. The model does not charge for that, and we estimate a limit of about 10,000 a second.
Its lookups take one request for each 16 names, up to eight for each read of the controller.
