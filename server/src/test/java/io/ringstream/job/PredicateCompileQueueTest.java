package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.predicate.Formula;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PredicateCompileQueueTest {
  @Test
  void aPredicateWhoseClientHasGivenUpIsNotCompiledSoItsJobIsNeverPlaced() {
    var loop = new BusyLoop();
    var queue = new PredicateCompileQueue(loop);
    CompletableFuture<Formula> late = queue.compile("true", 0);
    loop.nowMillis += PredicateCompileQueue.MAX_WAIT_MILLIS + 1;
    CompletableFuture<Formula> timely = queue.compile("true", 0);

    while (!loop.tasks.isEmpty()) {
      loop.tasks.remove().run();
    }

    assertThat(late.exceptionNow())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.UNAVAILABLE));
    assertThat(timely).isCompletedWithValue(new Formula.Constant(true));
  }

  /** Its time passes while its tasks wait. */
  private static final class BusyLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    long nowMillis;

    @Override
    public long nowMillis() {
      return nowMillis;
    }

    @Override
    public void after(long millis, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }

  @Test
  void oneTokensPredicatesDoNotGoBeforeAllOthers() {
    var loop = new ManualEventLoop();
    var queue = new PredicateCompileQueue(loop);
    var order = new ArrayList<String>();
    for (int i = 0; i < 20; i++) {
      queue.compile("true", 0, "greedy").thenRun(() -> order.add("greedy"));
    }
    queue.compile("true", 0, "modest").thenRun(() -> order.add("modest"));

    loop.runFor(1);

    assertThat(order).hasSize(21);
    assertThat(order.indexOf("modest")).isLessThan(3);
  }
}
