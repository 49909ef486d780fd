# A controller whose log output blocked stopped the cluster for good

**Found by:** an independent test of sick machines.

**How it showed:** The pipe of the active controller's output was full. No node took links, and that node never stopped.

**Cause:** The main loop blocked in a log line. The watchdog fired, but `FatalExit` logged before it halted, and blocked too.

**Fix:** `FatalExit` halts after ten seconds, whether or not its message is out.

**Test:** `FatalExitTest`.

**Cost:** The cluster still waits for the watchdog's minute.
