# A controller whose log output blocked stopped the cluster for good

**Found by:** an independent test of sick machines.

**How it showed:** The pipe of the active controller's output was full. No node took links, and that node never stopped.

**Cause:** The main loop blocked in a log line. The watchdog fired, but `FatalExit` logged before it halted, and blocked too.

**Fix:** Only a thread of its own writes the log (`LogOutput`), so the node works on, and the status names it. `FatalExit` halts whether or not its message is out. See [the design notes](../sick-nodes.md).

**Test:** `LogOutputTest`, `FatalExitTest` and `SickNodeIT`.

**Cost:** While the output is blocked, lines beyond 1 MiB are dropped. The log later says how many.
