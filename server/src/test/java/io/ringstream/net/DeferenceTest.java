package io.ringstream.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.kernel.Linux;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DeferenceTest {
  @Test
  void aThreadThatGoesFirstPassesThatOnToNoOtherAndStepsBackToWhereItWas() {
    onNewThread(
        () -> {
          int usual = Linux.niceness();

          Runnable stepBack = Deference.goFirst();

          // Without the privilege, nothing changes.
          assertThat(Linux.niceness()).isIn(usual, usual - 10);
          assertThat(onNewThread(Linux::niceness)).isNotNegative();
          stepBack.run();
          return assertThat(Linux.niceness()).isEqualTo(usual);
        });
  }

  private static <T> T onNewThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, work -> Thread.ofPlatform().start(work)).join();
  }
}
