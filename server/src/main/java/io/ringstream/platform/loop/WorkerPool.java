package io.ringstream.platform.loop;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Several loops that act as one, for tasks that any thread may run. A task goes to the first loop
 * that is idle, so a later loop's thread starts only when all earlier ones are busy.
 */
final class WorkerPool implements EventLoop {
  private final List<EventLoop> loops;
  private final BitSet busy = new BitSet();
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  WorkerPool(List<EventLoop> loops) {
    this.loops = loops;
  }

  @Override
  public long nowMillis() {
    return loops.getFirst().nowMillis();
  }

  @Override
  public synchronized void execute(Runnable task) {
    int idle = busy.nextClearBit(0);
    if (idle < loops.size()) {
      assign(idle, task);
    } else {
      waiting.add(task);
    }
  }

  @Override
  public void after(long millis, Runnable task) {
    loops.getFirst().after(millis, () -> execute(task));
  }

  private void assign(int loop, @Nullable Runnable task) {
    busy.set(loop, task != null);
    if (task != null) {
      loops
          .get(loop)
          .execute(
              () -> {
                task.run();
                assignNext(loop);
              });
    }
  }

  private synchronized void assignNext(int loop) {
    assign(loop, waiting.poll());
  }
}
