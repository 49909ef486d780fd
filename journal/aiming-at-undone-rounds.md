# Aiming the simulation at undone rounds

- **Decision:** A kind of seed without the storm, `UndoneRounds`. It aims five single faults at a calm ring, links all names again through every feeder, and asks for every name's group.
- **Stands:** yes.
- **Evidence:** The seeds against the classes of 0.4.0, and against four planted faults.
- **Repeat it:** `bin/simulate 12500001 12500100`, and [experiments/redo-rules](../experiments/redo-rules/README.md).

## The problem

Thousands of seeds missed [the wrong groups after a takeover](bugs/a-feeder-keeps-the-names-of-undone-rounds.md), and three planted faults passed all that were tried. Reading the simulation gave these reasons:

- A feeder's cache held about twenty names, and forgot a wrong one before it was used.
- The seeds with takeovers draw from few names, which are soon all known. Only a new name can get another set.
- The storm soon begins a ring epoch or a job, which wipes out the damage.
- A lost message began a new term at once, so the head seldom ended a round that its builder lacked.

## The faults

| Fault | The rule that it needs | Name in `plant.py` | Of 20 seeds, these fail without the rule |
|---|---|---|--:|
| The ring's messages are held while rounds end. The head then freezes, until its takeover begins or for the rest of the era. | Names of undone rounds lapse. | `undone-names` | 8 |
| A sealed stage's host is replaced while the builder's results are held. | A stage applies a message once. | `apply-once` | 8 |
| The head leaves out a home, its report of that is held, and it freezes. | A new head takes the builder's lineup. | `builders-lineup` | 11 |
| Lookups are held, and clients ask about names that are about to arrive. | A question sees no name of a later round. | `later-names` | 17 |

With all rules, none of the 100 seeds fails. With the server's classes of `fff87312`, 14 of the first 30 do, in the main forest or in a view.

## Wrong guesses

- That a lost result makes the head send a message twice. The builder blames the head, which is then replaced, and 0 of 10 seeds failed. Both must survive, so a third role has to be lost.
- That linking some of the names again, soon after each fault, was enough. It caught the stale cache in 1 of 10 seeds. Holding the messages longer, and linking most names through every shard once the old head leads again, raised that to 5 of 12.
