# One log record stopped all ingest on every node that it was sent to

**Found by:** an independent test of access control.

**How it showed:** A Zeek record whose user name was 200,000 capital sigmas got 503, was sent to the next node, and held
each node's parser for many minutes. So did a CSV body of wide rows that held the word `src`.

**Cause:** `String.toLowerCase` is quadratic on that letter and on a dotted capital I, and ran before the name's length
was checked. The search for a CSV header was quadratic in the columns. Nothing ended a parse once it had begun.

**Fix:** Both steps are linear now. The parser also looks at its deadline before every 64 KiB (`ParseTimer`). An overdue
body gets 413 if the parser's own CPU time was nearly the whole deadline
for the second time on that node, and otherwise 429, so a busy node never
refuses a batch for good. After a long parse, everything that other tokens have waiting goes first.

**Test:** `SlowInputTest` and `ParseTimerTest`.

**Cost:** In an account's name of over 128 characters, a simpler rule decides whether a sigma ends a word. A CSV title
is folded as ASCII.
