# A hold keeps what came after a change of names

- **Decision:** when any input to naming changes, each hold and schedule that reads a name also keeps every link received since, until an admin sets it again. No cut is refused for it.
- **Stands:** yes. It replaces [the check at the cut](renamings.md#the-check-at-the-cut).
- **Evidence:** `HeldThroughRenamingsTest`, with the real formats and 150 seeds. The cost was not measured: a link's path gains nothing, and a round gains one comparison of the tokens, the realms and the files.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest=HeldThroughRenamingsTest -Dsurefire.failIfNoSpecifiedTests=false`

## The problem

The check at the cut restated the naming rules, tried them on sample names, and let a cut pass if it saw no miss. Independent tests found eleven renamings that it had not modelled, and each cost a held link.
Every earlier fix had added one more rule. When the check did see a miss, it stopped every cut, so one sensor's `site=` could stop aging.

| Option | Verdict |
|---|---|
| Add the missing rules | The next test would find the next one. |
| Refuse a cut unless the hold is proved to survive | A proof trusts the same model, and refusals stop aging. |
| Tag the held links as they arrive | A record does not show its name under yesterday's settings. It also slows ingest. |
| **Keep all that came since, until somebody confirms** | Chosen. It compares only the inputs, so a new rule in a format needs no change. |

The price is that an admin must set such a hold again after a change, before a cut can drop anything newer. A desk that loads its assets daily does that about once per period of retention, or holds a tag.

## The details that decide whether it is sound

| Case | What is done |
|---|---|
| A batch is dated before the change that it causes, as a realm's first logon is, and its gateway's clock may be a minute behind | The doubt begins five minutes before the change. A request lasts 4.5 s. Positions would be exact, but no formula can test one. |
| The cluster's time is put back | The doubt's start goes back with it. |
| The node that compiles a cut has older metadata, or an older release | The controller adds the doubts itself as it accepts the cut. |
| Before the finalize nothing new can be stored, and an older controller notes nothing | There the doubt is derived, and covers every link. The finalize stores that. At first it began when the hold was set, but [that date bounds nothing](bugs/three-ways-around-a-holds-doubt.md). |
| A hold of 0.4.0 may have missed names for a year | The same rule. |
| A backup has no doubts, no spellings and perhaps no tokens | A restored hold that reads names keeps every link. |
| A spelling has no room in the metadata | The gateway reports it whenever some hold still trusts that sender. |
| The retry of an older request sets the hold as it stands | It confirms nothing. Only a request whose revision is current does, and every change of names advances that revision. |
| A token is created or revoked | It counts unless all tokens state the same, since nobody knows whose sensors move where. |

## What stays of the model

It no longer lets anything be dropped. It refuses to set a hold that it knows to miss a name, gives the status such names, and refuses a change that a mute or a view would miss.
We had meant to delete its sample names. Mutes and views cannot keep more, and without the samples a prefix in one would no longer be checked against a site at all.

## What it cannot see

A sensor that moves to a token, or to a stated site, that was in use before the hold was set. No setting changes then.

A mistyped name is no change either, and such a hold still keeps nothing. Two fixes were weighed, and neither is built yet.
Failing the cut, as for a tag, needs a way to declare a name that is still to come, or every hold on a future suspect stops aging.
A doubt of every link, until the hold is set a second time, needs no new interface. But it needs a search of the stored links before the hold is answered, or before the next cut, and the simulation's oracle must learn it.
