package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private final ManualEventLoop first = new ManualEventLoop();
  private final ManualEventLoop second = new ManualEventLoop();
  private final WorkerPool pool = new WorkerPool(List.of(first, second));
  private final List<String> ran = new ArrayList<>();

  @Test
  void theFirstLoopTakesEveryTaskWhileItKeepsUp() {
    for (String task : List.of("a", "b")) {
      pool.execute(() -> ran.add(task));
      first.runFor(0);
    }
    assertThat(ran).containsExactly("a", "b");
  }

  @Test
  void noTaskWaitsBehindASlowOneWhileAnotherLoopIsIdle() {
    List.of("slow", "b", "c").forEach(task -> pool.execute(() -> ran.add(task)));
    second.runFor(0);
    assertThat(ran).containsExactly("b", "c");
  }
}
