# Since when, and how a group grew: a flood over the stored links

- **Decision:** Both questions read outwards from their entities at one snapshot. They keep only a minimum spanning forest by time, and tell the shards the latest time that can still matter. Nothing is stored.
- **Stands:** yes.
- **Evidence:** Before and after for two parts, on a busy machine. The rivals are reasoned. Every answer was checked against a plain union-find.
- **Repeat it:** `experiments/groups-over-time/run.py DIR 3000000 load ask`, and `FloodSearchTest` with `-Dgraphs=60000`.

## The problem

Finding when two entities became connected took a script of 21 questions for paths, and 8 s. The forest's tree looks like a history, but is in the order of arrival: only 364 of a trial's 489 tree links were those that first joined their ends.

## The options

| Option | Why not |
|---|---|
| A spanning forest by time, in the base | It handles any size, but every late link can change it, and every cut must build it. |
| Bisection over paths, in the server | About 20 searches, each of which may give up. It gives no history. |
| A flood that keeps each read name's pairs | A prototype agreed with Kruskal's algorithm on 10,000 questions. But one hub's million pairs do not fit a question's 5 MB. |
| **A flood that keeps a spanning forest, and a bound** | Chosen. |

## Why it is exact

An edge that closes a cycle of earlier edges changes no group at any time, so the search drops it. Memory then depends on names, and not on links.

What has been read gives a *bound*: the time by which the two surely meet, or the group is too large. Once every entity that one side reaches before the bound has been read, that side is a whole group, and nothing earlier was missed.
When memory fills, the search forgets what lies beyond the bound. An entity that loses an edge that way is marked as known only before that edge's time, and is read again if the bound needs it.

The shards needed no new request. A search in the order of time, started at the beginning of time, already gets each pair's earliest link, and the bound is one more predicate. So both questions also work before an upgrade is finalized.

## What each part gained

The store has 3.8 million links: a random group of 2.6 million, a hub with 750,000 neighbours, and two groups of 10,000 in a view. Three nodes of 2 GB shared eight busy cores. Each figure is three questions.
Both parts were taken out in one build, and each row shows the part that its question depends on. The nodes were restarted for that build, so they were colder.

| Part | Question | Without | With |
|---|---|--:|--:|
| The bound goes to the shards, which skip later segments and chunks | The hub's history | 1.2 to 2.9 s | 0.19 to 0.27 s |
| After 12 requests, read all members that the forest lists, if they are at most 10,000 | Since when, in a chain of 10,000 | Gave up at 3 s | 0.55 to 0.70 s |
| The same | A history in that chain | 8 events in 3 s | All 11 in 0.48 to 0.64 s |

A chain needs one request for each step, however far the search reads ahead. The list of members is of a later watermark, which does no harm, since it only says what to read.

## What it takes

Through HTTP, on the same store:

| Question | Asked | Median | Worst |
|---|--:|--:|--:|
| Since when, two hosts of the giant group | 20 | 304 ms | 716 ms |
| Since when, a host and the hub | 10 | 172 ms | 691 ms |
| Since when, in a view's random group of 10,000 | 10 | 549 ms | 807 ms |
| A host's history | 10 | 190 ms | 456 ms |
| The hub's history to 10,000 members, 9,241 events | 3 | 1,035 ms | 2,270 ms |
| That view's group to 10,000 members, 3,585 events | 3 | 1,235 ms | 1,441 ms |

A store of 69,000 links, on nodes of 1 GB whose cores also ran the simulation, gave medians of 110 to 650 ms, and 1.6 s for the hub's 5,138 events. So at these sizes the time goes with the names read and the events fetched, and hardly with the store.
Through the command, a plain `connected` and one with `--when` both took 1.2 s on the large store, and the hub's history 1.5 s. That build had no training run, so nearly all of it is the JVM's start.

## Wrong guesses, and what is left

- **The design expected the giant group to be out of reach.** All 30 questions there were answered. An entity is nearly always in a small group until it joins, and both sides take their earliest link first, so they descend to the same old core and meet.
- **Two groups of over 5,000 that merge cannot be dated.** Neither side can be whole, and the answer says `complete: false`.
- **Names that are spread over the whole store cost a scan of it for each request,** as far as the bound allows. A view has no index of its own, so at billions of links a large group will often run out of time. That was not measured.
