package io.ringstream.platform.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
  @Test
  void aThreadThatGoesFirstPassesThatOnToNoOtherAndStepsBackToWhereItWas() {
    onNewThread(
        () -> {
          int usual = LinuxSyscalls.niceness();

          Runnable stepBack = ThreadPriorities.goFirst();

          // Without the privilege, nothing changes.
          assertThat(LinuxSyscalls.niceness()).isIn(usual, usual - 10);
          assertThat(onNewThread(LinuxSyscalls::niceness)).isNotNegative();
          stepBack.run();
          return assertThat(LinuxSyscalls.niceness()).isEqualTo(usual);
        });
  }

  private static <T> T onNewThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, work -> Thread.ofPlatform().start(work)).join();
  }
}
