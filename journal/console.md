# The console

- **Decision:** the canvas draws real neighbours as a tree that grows, and an investigation is a small state in the address.
- **Stands:** yes.
- **Evidence:** screenshots, and frame times before and after.
- **Repeat it:** `RINGSTREAM_SCREENSHOTS=/tmp/shots`, with `ConsoleCanvasIT` and `ConsoleDeskIT` run as CONTRIBUTING.md shows, saves each view in both themes. `ConsoleBenchmark`, run the same way, prints the times.

## Drawing a group

Groups have thousands to millions of members, and an analyst needs to read names.

**A force layout failed** (`bb17e19`). Cytoscape's `cose`, given the 70 links nearest to an entity of the demo and
naming only the junctions, made a tall blob that used about a quarter of the panel's width at
1440 × 860. No name could be read, and it is drawn differently each time.

So the drawing is a tree: a column for each depth, and a row for each leaf. Version 0.1 drew part of the
spanning tree, since the cluster had no question for neighbours. Now each entity hangs from the one whose
expansion brought it in, and other edges are dashed curves, or faint lines if there are more than eight. The layout is a pure function of the state and
the answers. That is why the address can hold an investigation, and why undo is a stack of states.

**Which neighbours to draw.** The first rule was the ten newest contacts. On the demo, a scan of 250 hosts
then hid the phishing domain. Now hosts, domains and accounts take turns, after the neighbours that two
expanded entities share.

**2,000 entities.** Moving the drawing is smooth, but changing it is not. These are rough figures in milliseconds, from
headless Chromium without a GPU on a busy machine, in one run each. The first number is from before the canvas compared
each element with the last drawing and drew edges across the tree as straight lines, and the second from after.

| | One hub, 2,000 edges | Ten hosts that share their domains, 4,000 edges |
|---|--:|--:|
| Median frame while panning or zooming | 17, 17 | 17, 17 |
| 95th percentile, panning with all in view | 40, 60 | 22, 26 |
| 95th percentile, panning at reading size | 21, 20 | 22, 20 |
| Pick an entity | 153, 159 | 350, 174 |
| Pin | 320, 137 | 569, 134 |
| Hide | 297, 477 | 810, 416 |
| Undo | 279, 269 | 765, 267 |
| Unfold (2,000 leaves; about 400) | 1,634, 1,527 | 1,272, 793 |

The page does not respond during those steps. Most of the time goes into Cytoscape, which styles, measures and
paints each label. Hiding did not improve for the hub, probably because every later leaf moves up a row.
Above 300 entities, a picture of the canvas moves in its place. Without that, panning took 17 to 54 ms a frame, and
86 to 120 ms at the 95th percentile.

## What real logs showed

Some 50,000 links from Zeek and Suricata were dropped on an empty cluster's page, and investigated there.

- Long domains were shortened at the end, which is the part that says whose they are. They now lose their middle.
- An account such as `administrator:secret@workstation` was reported as not seen, because any colon was taken for a prefix.
- One bar of the histogram was too coarse to choose a range. The chart now closes in on the range.
- A dropped file's links had a random sensor. It now begins with the file's name.
- Two expanded hosts that share many domains gave a fan of labelled edges across the names. Those edges are now faint.
- A path between two bare addresses said "unknown entity", and needed a click for each end.
- `www.google.com` joins a capture from 2013 to one from 2018, and the table of neighbours left out the year.
- Under a filter, "first seen" was the first link that passed it. The label now says so.

One click on `udp/16464` showed that `192.168.33.10` had called 202 hosts on that port, about one a second.

These remain:

- NTLM logs hold passwords that users typed into the field for their name. They become entities, which every viewer can find.
- The histogram is computed in the browser from at most 10,000 links. An exact one needs a question of its own.
- A leaf does not show whether expanding it would lead anywhere, since a list of neighbours has no degrees.
- An edge on the canvas has no direction. Its stored links have.
- A path shows any one of the links between two entities, which may be an old, harmless one.
- Addresses and domains that a DNS answer would join are separate, unless the logs were sent with that extra kind of link.

## Hostile names

Escaping markup at each use depends on nobody forgetting. Instead one function makes all elements,
from text nodes, and the content policy allows no trusted type, so the browser itself refuses
`innerHTML`. Cytoscape runs under that policy, but for one inline style sheet, which it leaves out
if an element with its id exists.

Hidden characters are spelled `‹U+202E›` and not `\u202e` as in the terminal, because the spelling has
to be typed back into a field, and Windows accounts have backslashes. `‹` is itself spelled out, so
two names never share a spelling. A screenshot showed what the first rules missed: sixty combining
accents on one letter looked like a single accent, and had no width to underline. They are spelled out since `8a938a0`.

A second look with hostile names found three more faults. A name of 500 letters pushed **Hide** and **Exclude** out of view,
a long kind pushed the newest bars out of the histogram, and a Cyrillic letter went unmarked on the canvas.

## Serving it

The files need no token, and a client that does not read holds 64 KB of direct memory. So at most 32
are under way at once, counted apart from questions and batches. At first the 33rd was refused, so forty slow
readers could keep every browser out. Now the oldest is dropped. The two fonts, 90 KB, are subsets from Fontsource's npm packages
(`@fontsource-variable/inter` 6.0.3 and `jetbrains-mono` 5.3.1), kept beside their licences.

## Signing in

The printed address used to hold the token in its fragment. The page removed it at once, but the browser's history
had already stored it. The address now holds a ticket that the node exchanges once. A one-off server in the command
would have needed no route, but fails when the command runs over SSH.

## Testing a cut that is running

A small cut is over before the page has asked twice. The test orders one with a hundred regular
expressions over long names, which runs until it is cancelled from the page.
