# The schedule of the tests

- **Decision:** CI runs its three phases one after another. Within a phase it runs test classes in parallel, by the number of cores, and starts the longest first.
- **Stands:** yes.
- **Evidence:** reasoned, from the times of an idle run and from parts measured again on a busy machine.
- **Repeat it:** `time .ci/run`.

**The problem.** `.ci/run` took 1,754 s on 32 idle cores, against a limit of 1,800. `bin/test` took 473 s of that, the simulation about 180, and the long tests
about 1,100. No test may be dropped or shortened, and a fault test must not fail because its neighbours took its CPU.

| Change | Why | Expected on 32 cores |
|---|---|--:|
| The server's unit tests run in one JVM for every eight cores | They ran in one JVM, and the Raft tests waited for timeouts for over 160 s. With four JVMs the module took 129 s on 18 overloaded cores, against 304 s with one JVM on 32 idle ones. | 190 s less |
| Six clusters run at once, and not five | Five classes used 3.4 cores each on average, and `SealingIT` was over half of their time. | 170 s less |
| The long tests start in the order of `.ci/long-tests` | They started in the file system's order, so a class of six minutes could start last. Some of the list's durations are estimates. | Up to 300 s less |

**What was not done.**

- Seven or more clusters would leave no slack when several of them start their JVMs together.
- The simulation does not run beside the other tests, because it uses every core, and the Raft and fault tests use real time.
- The short and the long tests on real processes stay apart. One run would save about 45 s, but the browser's short tests would then run beside five fault tests.
- A larger initial heap shortened 200 seeds only from 80 to 76 s on a busy machine, which is within its noise.

**A wrong guess.** Repeated work looked like the first thing to remove. But the long phase runs no unit test again, and building again takes about half a minute.
