# A small build on a large cluster waits for round trips

**Open.** The cause is known. A task now [asks its further sources while one is late](../reading-ahead-in-a-shuffle.md), but the steps, tasks and requests are as many as before.

- **Found by:** seed 32000023 of the simulation, at `51817bf5`. CI does not run that seed.
- **How it showed:** The jobs had not all ended 90 s after the storm. Five builds ran in a row, and each took 13 to 17 s. Nothing hung.
- **Cause:** We counted one build, of generation 7, which took 13.8 s. No task ran twice. Its time is the product of three things.
  - It had 40 steps. The seed gives a task 9 KB of memory, so seven rounds pass before the rest fits one task. Without rounds, a build has five steps.
  - Nearly every step has a task for each of the 68 partitions, however little is left, and a node runs one at a time. Only 28 of the 34 nodes got tasks, so the busiest ran three or four in each step. Shared evenly among all, each would run two.
  - A task took about 80 ms. It sends a request for each sender and channel, 33 on average and 88,598 in all, and waits for the slowest. At most 32 are under way at once.
- **Guesses:** That some nodes run more tasks was right, but explains at most half of the time.
- **Options, none of them built or timed:** Start a node's next task's reads while the present one waits. Read all of one node's blocks for a task in one request. Give late rounds fewer tasks than partitions.
- **Why it stays:** Each option changes the messages of every build, and so needs a full run of the seeds and of the fault tests.
