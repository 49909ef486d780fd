# Starting and stopping nodes

- **Decision:** a script asks Java for the JVM's options and then replaces itself with the node, so that one process holds the whole memory budget.
- **Stands:** yes.
- **Evidence:** reasoned, with one measurement of start-up time.
- **Repeat it:** no command repeats the figures. `LocalCommandIT` checks the behaviour.

**The problem.** `--memory` must bound one process, whose JVM options follow from its settings; and
`local restart|stop` must find their own processes again with nothing left running to watch them.

**Who works out the JVM's options.** The budget is worked out in one place, in Java. A JVM cannot
replace itself, and a parent JVM left waiting would be a second process outside the budget. So
`ringstream node` runs Java once to write the command into a file, and the script then `exec`s it.
A local node is `setsid taskset env java …`: each program becomes the next, so the first pid is the JVM's.

**Knowing a process again.** A pid alone may be a stranger's by now, and Java counts a zombie as
alive, which matters in containers where nothing reaps. A node is known by its arguments (its main
class and the path of its settings), which a zombie no longer has. Start times were not tried.

**Class paths.** All jars share one folder, and each names what it needs in its manifest. A node
starts from the server's jar alone, so it never sees the libraries of the commands. Maven replaces
that jar with a new inode (checked), so a rebuild does not change it under a running node.

**Start-up time.** A question from the command line takes about 1.0 s on a shared 32-core machine:
class loading shows about four tenths of it before the command runs, and a third in Jackson's
set-up. The guess was that a class-data archive would halve it. In three runs each it gave 0.80 to
0.99 s against 0.95 to 1.06 s, which is not worth a file that must be kept in step with the jars.

**No design that lost has a commit.** The first launcher (`163c35a`) already had `exec`, and knew a node
by its arguments. The waiting parent and the bare pid were only reasoned about, and the archive was tried
but never committed.
