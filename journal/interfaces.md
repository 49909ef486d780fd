# Each feature through each interface

- **Decision:** Keep the command's start as it is, and make its largest output a little cheaper.
- **Stands:** yes. Both gaps are still there.
- **Evidence:** One run of each version on a quiet machine, with every answer checked.
- **Repeat it:** `harness/interfaces.py --links 2000`, and `--links 2000000`.

## The problem

Nothing compared plain HTTP, the Python client and the command. The script does, for fourteen features. It leaves out watches, the feed of changes, backups and the console, and has the Java library only inside the command.
[The manual](../docs/performance.md#each-interface) has the figures for 2 million links. With 2,000, a question took 0.02 to 0.13 s over HTTP or through Python, and 1.05 to 1.39 s through the command. Jobs took 0.3 to 0.9 s, and 1.5 to 2.5.

## The two gaps

**The command takes a second to start.** We guessed that JDK 25's cache of linked classes would do better than [the earlier archive](launcher.md). On a busy machine, `connected` took 1.33, 1.49 and 1.54 s of CPU without it, and 1.34, 1.21 and 1.26 with it. That is not worth a second cache of 35 MB.

**A large tree takes the command two or three times as long as HTTP.** It also writes CSV, which the other two do not. In a profile, the search for a spreadsheet's formulas had a quarter of the samples, and parsing times a fifth.
Plain cells now skip that search. The tree of 200,001 members took 8.7 s before and 8.0 after, which one pair of runs cannot prove. The optimising compiler did not help: 16 s of CPU against 12. Each line is still flushed by itself, which is the next thing to try.

## What failed

We planned three alternating runs, and allowed each 110 s. They needed about that long, so four of the six were ended without output.
