# In an overload, the longest waiter goes first

- **Decision:** gateways tell each other which batches they have refused. A retry keeps its waiting time, and the oldest get three turns in four.
- **Stands:** yes. It adds to [one deadline and one queue](overload.md).
- **Evidence:** before and after, one run each, on a very busy machine.
- **Repeat it:** `bin/bench --nodes 3 --pin 0 --insist --rate 1500k --warm-up 35 --duration 25 --ask connected --connections 8000`. Read `longest_batch_wait_ms`.

## The problem

A try lasts under five seconds, and the next one began at the back of a queue, usually on another node. So each try was a lottery, and waiting times
were geometric. With 2,000 batches under way and 100 saved a second, a try of 1.75 s wins one time in eleven. One batch in 12,000 then waits three minutes.

The roofline is Little's law. In a perfect queue every batch waits for what is under way, divided by the rate.

## Options

| Option | Verdict |
|---|---|
| A ticket in the 429, which the client sends back | Not built. A shipper only repeats its request. |
| Each gateway remembers its own refusals | Not built. Among 64 nodes, a retry takes about ten tries to meet one that knows it. |
| The shard remembers | Not built. Most refusals are at the gateway. |
| **Gateways send their refusals to all, twice a second** (`ingest.RefusedBatchTable`) | Chosen. Nothing is sent while nothing is refused. |

A batch is known by its token, producer and sequence. Without a producer, its client's address and its length stand in. A mistake changes only the order.

Age counts in three places: the parser's queue, the shard's queue, and a reserve of memory for retries that find the gateway full (`RetryReserve`, an eighth more).
They were not timed apart.

Strictly oldest first would put a quiet producer behind a flood's whole backlog. Strict turns would starve a busy producer among thousands of quiet ones.
So every fourth turn still goes round the producers. By calculation, that makes the longest wait 1.15 times the roofline. Tokens take equal turns as before.

## Results

The machine's load average was between 100 and 240 on 32 cores, and a core's speed varied twofold. Trust the waiting times more than the rates. No answer was wrong.

| Five cold nodes on three cores, 2,000 batches under way | Links a second | Roofline | Median send-to-answer | Longest | 429s |
|---|--:|--:|--:|--:|--:|
| Before | 194,000 | 10 s | 6.9 s | 74 s | 69,620 |
| **Longest waiter first** | 182,000 | 11 s | 12.3 s | **29 s** | 80,731 |
| The same, with a retry's 429 held for up to 3 s (`84056360`) | 176,000 | 11 s | 11.5 s | 41 s | 60,851 |

The median rises, as it must when nobody is lucky any more. The roofline is for the mean rate, and a cold cluster is much slower at first.

| Three pinned nodes | Links a second | A batch's longest wait | A quiet producer's | Replies over 5 s |
|---|--:|--:|--:|--:|
| 8,000 connections, before (`23f73a82`) | 277,000 | 70 s | 5.5 s | 0 |
| 8,000 connections, after (`2ff2617d`, with other changes too) | 301,000 | **17 s** | 6.6 s | 0 |
| 450 connections, after | 565,000 | 7.9 s | 1.9 s | 0 |

**The target of 90% of the best rate is missed:** these two runs give 53%.

## A quiet producer

The fourth turn was too little when the ring was the limit. In `SlowRingIT` a gateway passes about five batches a second, so that turn came about once a second, and the floods shared it.
On a slow machine a quiet batch got 2.06 refusals, against 3.5 for a flood's.

A first try is now *quiet* if its producer has nothing else waiting at that gateway, while the token's other producers have three times as much on average, both in batches and in bytes.
It counts as having waited ten minutes, at its shard and in later tries too, and is parsed even while the window is closed.
In one run, quiet batches then got **no refusal**, against 2.75 for each of a flood's.
A retry counts as quiet if the others have six times as much. That [helps a batch whose first try came before the gateway had a queue](checks-0.3.md#the-margins-of-the-long-tests).

| Option | Why not |
|---|---|
| Every producer with nothing waiting goes first | Thousands of sensors with one batch each would all count as quiet, and the lottery would be back. |
| Retries count as quiet by the same rule | A busy producer finds its line empty by chance, and would on one of its many tries. For first tries we calculate at most one in 16. |
| Count each producer's recent batches | It needs a table. It would also know a quiet producer among floods that wait for each reply, which this does not. |

The longest wait was not measured again.

## Wrong guess

Holding refusals longer was expected to raise the rate, because fewer bodies are read in vain. It saved a quarter of the refusals, showed no gain, and was taken out.

## Limits and next steps

- Overloaded nodes sent each other 109 bytes a link, against 47, and did so before this change too. If those are batches that shards refuse, `AdaptiveIngestWindow` is too wide. Count them first.
- Waiting bodies outlive young collections. One overloaded node stood still for 7.7 s of a minute.
- A body of over about 8 MiB does not fit the reserve, so chance still decides when it enters a full gateway.
- A client that pauses for over 90 s starts again as a newcomer.
- A body that a busy node cannot parse within the whole deadline is still refused every time.
