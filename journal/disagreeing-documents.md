# Nineteen places where two documents disagreed

- **Decision:** The stronger promise stands. Where the product falls short of it, that is an open bug in the README, unless this page shows that the promise cannot be kept.
- **Stands:** Yes.
- **Evidence:** Reading of the documents, the code and its tests. An independent list of promises found the places.
- **Repeat it:** Read the README's known issues beside the tables below.

## The product had to change

| The stronger promise | Outcome |
|---|---|
| A reply comes within 5 s. | Open on a saturated node. |
| Every node serves every request, also through a relay. | Fixed: [changes take the relay too](bugs/node-behind-a-relay-refuses-every-change.md). |
| The newest million alerts are kept, and each is posted. | Open, and now marked in `AlertLogTest`. A million alerts with two random names of 512 bytes are a gigabyte, so they cannot stay in the controller's state, which is in memory. They need replicated files of their own. Nobody has tried that. |
| A view's watches are checked on both sides of a job. | Fixed: [the job waits](watched-views.md). |
| The loss of a zone needs no operator. | It needs none. A restart before the repair is a second fault, and the open bug about a loss and a restart. |
| An older disk needs no operator. | It needs none. Beside an absent node it is a second fault, and [to go on could lose links](witnesses.md). |
| A group's id depends on its members alone. | Open after a restore. The id comes from fingerprints under the cluster's secret key, which keeps an intruder from choosing names that collide. A restored cluster has its key before it sees the backup, and backups are not encrypted, so they must not hold the old one. |
| `send --follow` sends each line once. | Open for the cases in the README. |
| No known bug loses a link. | That was untrue, and the README now lists them. The upgrade now waits for a late node. |

## The stronger reading cannot hold

| Reading | Why not |
|---|---|
| With `time_ordered`, `via` is exactly one hop nearer. | Take the links s–a at 9 o'clock, s–b at 1, b–a at 2 and a–c at 3. Then `a` is one hop away, `c` is three, and `a` is its only neighbour. |
| When most clocks jump, policies go on with no operator. | The nodes then read what they would read if that time had come. To go on would delete young links, so only what depends on the time [waits](confirming-the-time.md). |
| A name alerts again only after a cut or mute, even if its targets change. | A name that comes to be connected to a new target would then raise no alert, against the promise of one for each match. |

## Both were true, and one text was incomplete

| Subject | What holds |
|---|---|
| Estimates | Neighbours are exact unless the client asks for `approximate=true`. |
| Revisions | Views and mappings have them. |
| A hold that fails | It spares each link that it fails on. One that fails on `now` alone fails on all. |
| A token's site | No request overrides it. It scopes what the log formats read, and `links` takes names as they are. |
| A tagging's turn | It also waits if a view reads its tag. |
| `memory` | The node sizes itself to stay within it, and the benchmarks measure that. Under systemd, the kernel enforces it too. |
| Rates on eight nodes | The two ranges came from different runs. The guide to operations now links to [the one table](../docs/performance.md). Its own figures, which gave no method, are below. |
| A view and other answers | It changes none of them, but takes CPU and can delay a cut. |

| | `Desk` | `Scan` | `Sprawl` |
|---|--:|--:|--:|
| Links a second on eight nodes of one core, from a cold start | 1.3 to 1.8 million | 0.6 to 1.0 million | 0.6 to 0.7 million |
| The same, late in the run | 1.4 to 2.1 million | 0.9 to 1.3 million | 0.8 to 1.2 million |
| CPU a link by then, over all nodes | 3.7 to 5.1 µs | 6.0 to 8.2 µs | 6.3 to 8.5 µs |
