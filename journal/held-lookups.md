# A home holds a question's lookup until the round has ended

- **Decision:** While a round is under way, a home holds the lookup of a small question until that round has ended there. The second look remains for small clusters, large questions and rounds that leave their plan.
- **Stands:** yes.
- **Evidence:** Before and after, in [the model of 64 machines](hubs.md#what-each-change-gained), three seeds each. The simulation makes about one held lookup in a seed, and checks every answer.
- **Repeat it:** [experiments/round-model](../experiments/round-model/README.md). The phase `lookup` of a reply's `Server-Timing` header is the wait that remains.

## The problem

A question about a new link arrives while the round with that link is under way. Its first lookup then found nothing, and it was looked up again after the round: six hops, during which every later ring message waited.
The timeline showed 18 to 27 ms at the median and 75 to 117 at p99, in a scan. First lookups were also sent only every 25 ms, and one that was still out when the round ended cost its question a whole further round.

## The options

"Found" is always safe to answer at once. The difficulty is to know that a name is absent.

| Option | Verdict |
|---|---|
| Questions ride in the round's binds | It needs no request at all. But most questions arrive after their round has begun. |
| A home holds a name until it is bound, and the head looks again for the rest | The head cannot tell a slow reply from an absent name, so it would often do both. |
| A hub tells the head when all claims are in, and the head asks then | It costs a further message, and the same counting. |
| **A home counts windows** | Built. Each request says how many windows it speaks for, and how many the round has. Claims go to every home, even if empty. |

A round has ended at a home when it has had the claims of all planned windows, and has no unbound name (`home.RoundEnds`).

## Why it is exact

- A held lookup names the round's watermark, so it sees no name of a later round, however late it is answered. The question may therefore take its place in the ring before the reply has come.
- A window that stops short is continued outside the plan, and the home's count then says nothing. The head knows that (`Round.followsPlan`), and gives those questions a second look.
- A window that is declined is never counted. The round then ends at the homes only with the next, and the head does not wait for that.
- A hold gives up after 2 s. A lookup that fails is repeated, or becomes a second look.

## The gain

| Median/p99, ms, three seeds | Before | After |
|---|---|---|
| The wait for lookups after the round, in a scan at 900,000/s | 19/70, 19/54, 17/45 | 0/14, 0/6, 0/7 |
| The whole question there | 126/283, 116/351, 116/243 | 107/192, 95/191, 99/207 |
| The whole question, at 30,000/s | 37/149, 39/121, 33/140 | 22/104, 25/96, 19/137 |

The rows include the end of the 25 ms between first lookups, which was not timed apart. Lookups now go out with each read of the controller, at most 125 times a second.

## The price

A home can count only if every window's claims reach it, even empty ones. At first all planned rounds did that, so a round of two new names waited for all 64 homes.
Now a round does so only if the last one had as many new names as there are homes. Other rounds reach just the homes that they need, and keep the second look.
With two new names in each batch and hosts that steal time, a question then took 59/174 ms. A run of the first rule took 120/959, but with more long pauses, so the two are not a fair pair.
