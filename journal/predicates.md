# Predicates: dev.cel checks them, and our own code runs them

- **Decision:** the CEL library checks a predicate, and our own code evaluates it a column at a time.
- **Stands:** yes.
- **Evidence:** rivals measured.
- **Repeat it:** `PredicateBenchmark`.

## The problem

A cut must get through 2 million stored links a second on each one-core node: 500 ns a link for
reading, deciding and writing. CEL's interpreter alone takes that for the weekly cut, even when it is
handed links that are already decoded. And loading dev.cel stalls a core for over a second.

## What we built

The node that accepts an order has dev.cel parse and check it, works out everything that needs no
link, and stores the rest as a `Formula`. Every node runs that a column at a time, testing each
dictionary word or set of tags once, on UTF-8 bytes. Any comparison of times changes its outcome at
most once as `time` grows, so a binary search in exact arithmetic reduces it to `time < N`.

Nanoseconds a link, from `PredicateBenchmark` among the server's tests: the median of three runs,
each pinned to one core of a busy machine, where the slowest run took up to 1.8 times as long. Names
hardly recur in its chunks, so dictionaries save nothing on them.

| Predicate | CEL's interpreter | Ours |
|---|---:|---:|
| `time < now - duration('720h') && !('incident-7' in tags)` | 490 | 1.8 |
| `src == dst` | 219 | 12 |
| `src.startsWith(..) \|\| dst.endsWith(..)` | 254 | 22 |
| `src in [three names]` | 223 | 26 |
| `[src, dst].exists(e, e.contains('123'))` | 366 | 77 |
| `src.matches(r'^host:10\.1\.\d+\.1$')` | 461 | 91 |
| `dst.matches(r'[0-9]{3}7\.example$')` | 995 | 132 |
| `dst.matches('(?i)EXAMPLE$')` | 953 | 783 |

The first two regular expressions took 296 and 793 ns at first (`86ee35e`), since both sides spend
their time in RE2/J. Searching beforehand for text that every match must contain (`RegexPrefilter`,
`5caac58`) gave the figures above. It cannot help the last one, which misses the 2 million a second.

## The first compile

On one core it takes 1.2 s, loads 1,900 classes, and keeps 7 MB of heap and 13 MB outside it. The
second takes about 25 ms. Tried on a bare dev.cel, three runs each, in trials that were not committed:

| Option | Result |
|---|---|
| Its Pratt parser in place of ANTLR | First parse 60 ms, from 225; the check grows by about 70. Taken. |
| Its older interpreter in place of the planner | 510 to 570 ms against 530 to 590. No clear gain. |
| An interpreter with only three functions | About 120 ms less, but constants lose the rest of CEL. Not taken. |
| The JDK's ahead-of-time cache, on our compiler | 0.33 to 0.53 s in all. It is a matter of how the JVM is started. |

## What went wrong

We supposed that limits on the text's length and depth would bound the cost. They do not.

- dev.cel's checker filled a 200 MB heap on 28 times `.map(x, {x: x})`, since each doubles a type.
  So loops and map keys are limited before checking, and each value is weighed as it is made.
- RE2/J 1.8 never returns from compiling `(?i)[\x{80}-\x{2000}]`: its case folding goes round for
  ever on U+1C80 to U+1C88. We tried every code point, and there are no others.

Then we supposed that the size of RE2/J's program bounds its cost. That was wrong twice. These are the best of
several runs on a busy machine, so they are rough; the trial was not committed.

| Pattern | Instructions | To compile | To run on 32 / 512 characters |
|---|---:|---:|---:|
| `\pL\|` 8 times | 3 | 0.6 ms | |
| `\pL\|` 128 times | 3 | 27 ms | |
| `\pL\|` 490 times | 3 | 337 ms | |
| `(?i)[…]` with the range from `A` to U+1BFF 600 times | 3 | 70 ms | |
| `(?:.?){280}\d` | 563 | | 0.4 / 3.0 ms |

A loop repeated the third pattern 1,600 times, on the thread that also feeds cuts. And one instruction counted as one
step, although it may run once for each character: 10,000 of them could take 60 ms for a link.

A time limit would have been simpler, but RE2/J cannot be interrupted, and nodes would disagree about what is valid. So
the cost of compiling is estimated from the text (`RegexValidator.compileSteps`), an instruction on a name counts as 16 steps,
and both count against the predicate's one budget. Mutes, which had no common limit, now have one. Compiling has its own
loop, and a predicate that has waited 4 s for it is dropped.

The worst predicate that is still accepted takes about 3 ms for a link with a name of 512 bytes. A reader yields only
between chunks, so it can hold its loop for about 2 s, or 12 s if one chunk repeats such names 4,096 times and the
predicate defeats the dictionary. An automaton built when the predicate is accepted would remove that, and is not built.

The reference is dev.cel 0.15, quirks included. It orders strings by UTF-16 units, not by bytes, and
says that `duration("-3599.5s").getHours()` is not 0; we do the same. The property test found that it
fails on a sum of durations that is negative and has part of a second, so the test avoids those.

A named time zone is read from each node's own JDK. Nodes whose zone rules differ could disagree about
a predicate that names one.
