# Members and paths read many stages at once

- **Decision:** One lookup returns every stage that added to a set, and those stages are read together. A path that takes many rounds reads its group's whole tree, if the group has at most 10,000 members.
- **Stands:** yes. Paths are still not cheap, because of the search for a shortest one.
- **Evidence:** Before and after, on a machine with two to five times more work than cores.
- **Repeat it:** `ManyStagesTest` counts the requests.

## The problem

A group that gains a member in every stage is a set within a set, once for each stage. Listing it took two round trips a stage, and a path along it three. Over about 1,500 stages both got 503.

## Members

A stage lists a set's inherited part last, and the directory keeps the set's size after every stage. So those sizes alone say which stages a page reaches, and how much it takes from each.
A set changes its label about ln n times, and only that costs another round. The retired stages of one partition share a request, 64 at a time.

Three nodes of 1 GB had `--forest-memory 4m`. Each of 1,000 batches added one link to a star and one to a chain, among thousands of others. Each question was asked four times.

| Seconds | Before, 506 stages | After, 506 stages | With homes, 534 stages |
|---|--:|--:|--:|
| 1,000 members of the star | 1.1 to 2.4 | 0.27 to 0.81 | 0.10 to 0.58 |
| The chain's tree | 0.8 to 1.6 | 0.21 to 0.38 | 0.26 to 0.30 |
| A path along the chain, with up to 1.6 s of search for a shorter one | 3.2 to 3.3 | 1.9 to 2.2 | 1.9 to 2.3 |

Over 1,879 stages with homes, the same took 0.18 to 0.76 s, 0.21 to 0.61 s and 2.2 to 2.4 s. A listing of small groups still visits stages one by one: 1,000 groups from 1,000 stages took 2.2 to 2.5 s.

Merging old stages lost on paper: it would rewrite every tree link several times, for the sake of rare questions. A short page is not allowed by the API.

## Paths

The next stage of a path is known only from the name at the end of the last link, so a path cannot be fetched ahead. Instead, after 8 rounds and one more for every 256 members,
it lists the group's tree and searches that. This at most doubles the work.

**A long, slowly grown chain in a larger group is still followed step by step.** Without homes that takes three round trips a stage. With homes it takes two for each name that a growth added, up to 31 in a row.
Pointers that skip ancestors would fix it, at several bytes a name.

## Where the CPU goes

Adding members and paths to 60 analysts' questions had nearly doubled a cold cluster's CPU. I guessed that the cause was unpacking a whole chunk for each member's name. That was wrong.

Three nodes shared three cores with their clients, and took 30,000 links/s of a desk's traffic for 70 s. These are single runs. The profile is in seconds of CPU, over the last 25 s.

| | Before, without members and paths | With | After, without | With members | With both |
|---|--:|--:|--:|--:|--:|
| The compiler | 10.8 | 19.8 | 11.8 | 20.0 | 19.7 |
| Scans, in search of a shorter path | 0 | 4.1 | 0 | 0 | 4.3 |
| Reading stages, and fetching names | 0 | 0.3 | 0 | 0.5 | 0.4 |
| All else | 32.8 | 32.5 | 30.4 | 31.4 | 29.9 |
| The whole run, µs a link | 73 | 94 | 71 | 76 | 94 |

Members and the forest's own paths cost about 1%. Two thirds of the rise is the compiler, and the rest is the search. **The changes below made no difference that this test can show.**
Its searches run at the lowest priority, and over 1% of all questions waited for the search's deadline, so its scans probably measure the CPU that was left over.

One thread therefore ran 290 searches over six million such links in three shards, with each change alone. These are three warm runs.

| Change | ms of CPU a search | Kept |
|---|--:|---|
| None | 17.2, 17.5, 21.5 | |
| Stop one link short of the forest's chain | 16.1, 14.0, 18.9 | Yes. It also saves a second question to the head. |
| Note the names of unindexed chunks, and skip those chunks next time | 11.6, 11.0, 17.4 | Yes |
| Seek in an index block without comparing entries that share the differing byte | 18.0, 17.0, 20.4 | Yes. That is within the noise, but comparing was 12% of the scans' profile. |
| Do not look up a large frontier if the small one leaves few buckets | 18.2, 14.8, 19.7 | No |
| All four | 11.9, 12.7, 15.4 | |

## Next

Five sixths of what remains is reading, unpacking and hashing the chunks that name a busy entity. The roofline is an index of distinct pairs, with which a probe is one seek in each run.
Unpacking only names and ends would save up to a fifth. Why members alone nearly double the compiler's work is not known.
