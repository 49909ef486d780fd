package io.ringstream.platform.os;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
  private static final String DEADLINE = "6";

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

  @Test
  void aThreadThatPreemptsCanStartOthersAndEndsUpWhereItWas() {
    onNewThread(
        () -> {
          int usual = LinuxSyscalls.niceness();
          String usualPolicy = policy();

          ThreadPriorities.preempt(true);

          // Without the privilege, or on part of a machine, nothing changes.
          assertThat(policy()).isIn(usualPolicy, DEADLINE);
          assertThat(onNewThread(ThreadPrioritiesTest::policy)).isNotEqualTo(DEADLINE);
          ThreadPriorities.preempt(false);
          assertThat(policy()).isNotEqualTo(DEADLINE);
          return assertThat(LinuxSyscalls.niceness()).isEqualTo(usual);
        });
  }

  /** Field 41 of proc_pid_stat(5), of which the name is the second. */
  private static String policy() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')'))).get(41 - 2);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static <T> T onNewThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, work -> Thread.ofPlatform().start(work)).join();
  }
}
