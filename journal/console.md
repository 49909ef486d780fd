# The console

## Drawing a group

Groups have thousands to millions of members, and an analyst needs to read names.

**A force layout failed** (`bb17e19`). Cytoscape's `cose`, given the 70 links nearest to an entity of the demo and
naming only the junctions, made a tall blob that used about a quarter of the panel's width at
1440 × 860. No name could be read, and it is drawn differently each time.

What the cluster returns is a spanning tree, so it is now drawn as one (`87df21a`): a column for each depth, a
row for each leaf, at most 20 rows and four links deep. That showed 26 to 50 links of the same group,
with every name legible. A hub keeps five branches, or more if rows are left, and says how many it hides.

The first guess was that a page of `/v1/tree` could be drawn as it came. But a page need not be
connected, nor name the entity that was asked for. So the console reads three pages, 6,000 members,
and walks outward from the entity. If there are more, it adds the path to the busiest entity of those
pages. In a very large group the drawing is therefore thin, and may join two watermarks; its caption
says so. A question for an entity's neighbours would be better, and the cluster has none.

## Hostile names

Escaping markup at each use depends on nobody forgetting. Instead one function makes all elements,
from text nodes, and the content policy allows no trusted type, so the browser itself refuses
`innerHTML`. Cytoscape runs under that policy, but for one inline style sheet, which it leaves out
if an element with its id exists.

Hidden characters are spelled `‹U+202E›` and not `\u202e` as in the terminal, because the spelling has
to be typed back into a field, and Windows accounts have backslashes. `‹` is itself spelled out, so
two names never share a spelling. A screenshot showed what the first rules missed: sixty combining
accents on one letter looked like a single accent, and had no width to underline. They are spelled out since `8a938a0`.

## Serving it

The files need no token, and a client that does not read holds 64 KB of direct memory. So at most 32
are under way at once, counted apart from questions and batches: a stranger can deny the console, but
cannot take their room. The two fonts, 90 KB, are subsets from Fontsource's npm packages
(`@fontsource-variable/inter` 6.0.3 and `jetbrains-mono` 5.3.1), kept beside their licences.

## Testing a cut that is running

A small cut is over before the page has asked twice. The test orders one with a hundred regular
expressions over long names, which runs until it is cancelled from the page.
