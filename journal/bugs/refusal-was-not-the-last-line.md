# A node's reason for stopping was not always its last line

**Found by:** CI. `OlderDisksIT.aWitnessThatReturnsLateStopsTheControllerUntilTheOperatorVouches` failed once.

**How it showed:** A node with a folder that it must refuse had stopped, and its log ended with "Node 3 listens on port 13603". An operator who reads the last line sees no cause.

**Cause:** One thread printed the refusal, and waited for the log to drain before it halted the process. The other threads went on logging meanwhile. Here the controller's answer came just before the main thread's last line. The failed run's whole log was not kept, so this is inferred from that line and from the code.

**Fix:** `LogOutput.endWith` writes the sentence on the log's own thread, and drops whatever follows. The fault test is unchanged.

**Elsewhere:** `Main` had its own copy of the same steps for a refusal at start-up. It now goes through `FatalExit`. Three other fault tests read the last line in the same way, and are covered too.

**Test:** `FatalExitTest.aRefusalIsTheLastLineOfTheLog`, which failed five times of five without the fix.
