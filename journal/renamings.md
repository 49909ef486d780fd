# A watch follows its names

- **Decision:** when the assets, a site or a realm rename an entity, each watch gains the new name in the same commit. A change that a hold, mute, view or policy would miss is refused.
- **Stands:** for watches, mutes and views. Holds and policies now [keep the links in doubt](holds-in-doubt.md).
- **Evidence:** the miss was shown on real processes; the options were reasoned. The cost was measured once.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest=RenamingGuardTest -Dsurefire.failIfNoSpecifiedTests=false`

## The problem

Names are replaced as links arrive. Two watches on `host:10.0.0.7` raised no alert after an admin had loaded a list of assets with that address, and nothing warned.
Giving the sensor's token a site did the same. So did a realm's new name, and even its first logon.

## Watches

| Option | For | Against |
|---|---|---|
| Store both names in each link | Nothing can go deaf | It doubles the names, and changes every answer |
| Refuse the change, and offer `--rewrite` | The admin decides | A daily feed with one internal address would be refused whole. A first logon cannot be refused. Three routes and every client need the option. |
| **Add the new names, and remember where each came from** | No option, and a daily feed keeps them | An address that many machines have had brings them all in |

We began with the second. Once it was clear that a new watch and a first logon had to follow by themselves, refusing the other cases had no use.

`NameRenaming` retraces the formats' three steps. One change can need all three: a machine is watched by name, its sensor gets a site, and the assets lack that site. The watch then needs `host:oslo/10.0.0.7`.

Only one case is refused for lack of knowledge: a watched machine leaves the assets. Its address may now be a printer's.

**A wrong guess.** The gained names first counted in a watch's `names` and `targets`. A recorded cluster of 0.3.0 then gave another answer after its upgrade. The counts are now those that were set.

## Predicates

A predicate is its author's text, and a view or a mute cannot be changed at all. So the change is refused. `NameTests` decides whether a predicate would miss:

1. Some test on `src` or `dst` is true of the old name and false of the new one.
2. With the old name put in, the predicate differs from what it is with the new one. The remaining conditions are tried both ways, for up to 1,024 cases.

Looking only for the new name in the text would accept `src == old || (kind == "dns" && src == new)`. Without the first step, a hold on a machine's name would block the list that introduces that name.
All mutes count together, so that a second mute can have the new name.

Assets rename a known set of names, so prefixes and regular expressions are tried on all of them. A site or a realm renames too many, so `ExampleNames` makes a few thousand from the numbers and words in the test.
A regular expression that matches none of those, and yet some private address, is not noticed.

There is no way to override the refusal. A hold on a whole network must name its machines too, or tag their links.

## What the first version missed

Four more renamings went unnoticed. Three were found by reading, and an independent test showed two of them on a real node.

| Renaming | What follows it now |
|---|---|
| The finalize gives `root` its machine | A watch gains `account:root@*`, and the finalize lists the predicates |
| The finalize gives the addresses under `src_ip` a prefix | The same, with `host:` |
| Assets or a site rename that machine, and so `account:root@10.0.0.7` | The account's realm is renamed as a host is |
| A token states another realm | The short name and the whole one follow each other, but only at that change. A new watch on `ann@corp` must not gain the other domain's Ann. |

A bare word could become a host, an account or a domain. Gaining all three would quadruple every watch on an edge list, so that is an upgrade step.

To a predicate, `account:root@*` is a name with a star. So it is tried as `account:root@any.machine`.
At first every local account was tried on every test. `src.endsWith("x")` fits `account:nginx`, and a recorded cluster has such a mute. Now a test must mention accounts or that user.

## Holds

A hold that was set after a renaming, on the old name, was accepted with a warning in the status. It is now refused, by the check that refuses the opposite order, and the refusal gives both names.
A restore's holds pass, since a refused hold would keep nothing. So does a hold on an address without a prefix: the links format still gives that name, and programs for 0.3.1 set such holds.

The check tries names on a predicate's tests, and finds those names in its fixed texts. `size(src) == 13`, `(src + dst).contains(…)` and `src in tags` show no name.
Trying all names would do for the assets, but a site renames 17 million addresses. So any such hold refuses every renaming, and the finalize.
An independent test set such a hold after the assets, and lost a link under it. That order is now refused too, once assets, sites or realms replace any name. Local accounts do not count there, or no cluster would take such a hold.
Mutes are left out, because one cannot be changed: a recorded cluster has `size(src) == 99` in a mute, which would block its finalize.

## Spellings that no setting shows

A table's titled column, and a `site` or `realm` in a request, rename without any change of the metadata, so no watch followed them.

| Option | Verdict |
|---|---|
| Match each link's names also without their prefix, site and realm | It needs no state. But `host:10.0.0.7` of the main network would alert at every site, and the forest and the index know only whole names. |
| Always gain all three prefixes | It quadruples every watch on an edge list, and does nothing for sites. |
| Refuse a request whose token does not state its site | It stops the senders of 0.3.1. |
| **Note each spelling in the metadata before its first batch is saved** | Chosen. It costs one commit for each new spelling, and the watches follow as they do a realm's first logon. |

A noted site or realm counts as a token's move: the watches from before it follow. A later watch gains a site only if every sensor has or states one. A title counts for every watch.
The list is stored beside the assets, so it needed no new kind of change. Backups leave it out, since the next request notes it again.

The third miss had another cause, and is one more rule in `NameRenaming`: a watched machine stands for its account too, so it follows that account to a token's new realm.

**What the test found.** A watch gained only the first of two sites. An address that the watch has at some site is not sought at others, and the name that it had just gained counted as such.
Tokens had the same fault, if they were created one after the other. Now only the names that were set count.

**A later watch.** A watch on `ann@corp` did not gain a realm that a sender had stated before. Gaining it always would alert on the other domain's Ann. So it follows the rule for sites: it gains the realm unless the table gives `corp` to another.
Two tests had asserted the miss with an empty table, where there is no other Ann. They now give `corp` to a realm first.

**What stays.** Mutes and views are not checked against a realm that only a request states.

**A weak test.** The first test on real processes looked for the new names anywhere in the alerts. With the fix taken out, two were still there: one as a neighbour, and one because the realm had taken the short name.

## The check at the cut

Each fix so far had guarded one more way of renaming, and testers then found the next. Four ways cannot be refused at all: a first logon, a request's site or realm, a title, and a token's creation. A hold missed the names of each, with at most a warning.

| Option | Verdict |
|---|---|
| Refuse the batch until the hold is mended | It stops a sensor at once, and some shippers give up. An outsider's logon could do that. |
| Let the hold gain names, as a watch does | It works for whole names only. Prefixes, patterns and lengths would still need a refusal. |
| **Refuse the cut** (`HoldGuard`) | Chosen. Only a cut deletes, so one check covers every way and every order. A renaming is in the metadata before its links are saved, and so before any cut has them in its scope. |

The price is that aging stops until somebody mends the hold. The status says so as soon as the renaming is noted, and not only at the next cut.
Other renamings are refused meanwhile, since `realm remove` would otherwise lift the refusal and leave the links unprotected.

The check goes by the settings, and not by the stored links. A revocation cannot be refused, and a restore brings neither the spellings nor, by default, the tokens. Either would lift the refusal, so both leave a hold that keeps everything.
An independent test found two holes in that. A hold that had an address at one site was not checked at the next, by a rule that was meant for watches. And a revocation left its hold only if it hid every miss, not one of two.
A mark on the hold itself would have needed new fields in the metadata, the backup and the restore.

## What it costs

The check first ran on the controller's loop. With a million watched names and 50,000 assets, it held that loop for 5.0 s at the first load, 3.4 s at the second, and 0.9 s at a realm's first logon (one run each).

A request now has the compiler's loop work out what is missed, and `MissedNames` keeps that for the round which decides. If a watch changes in between, the round works that watch out itself.
We did not take the maintenance loop, since lookups of producers on disk wait there. The price is that new predicates wait for the check.

A first logon has no request that could wait. So a round reads watches only until it has read 100,000 names, and leaves the rest to the next rounds. New names are sought in the stored links, so that loses no alert.

These are three loads and three logons in one run of each version, with four watches of 249,000 names. Both ran at once on a machine with a load of about 150 on 32 cores, so only the proportions mean anything.

| | Before | After |
|---|---|---|
| A load, on the controller's loop | 14.2, 8.7 and 10.9 s | 0.02, 0.01 and 0.15 s |
| A load, on the other loop | | 9.0, 9.1 and 5.2 s |
| A first logon, its longest measured step on the loop | 3.8, 1.8 and 1.6 s | 1.5, 1.5 and 1.6 s |
| A first logon, all steps | The same | 3.0, 2.1 and 3.0 s |

So a load no longer holds the loop. **A first logon gained little:** one watch of that size is still read in one piece. The early test that rules most names out (`mayRename`) was not measured by itself.
A new leader reads the assets and its watches after 10 s, so that this does not slow a failover.
