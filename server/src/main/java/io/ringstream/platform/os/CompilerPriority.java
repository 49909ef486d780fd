package io.ringstream.platform.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes the JVM's optimizing compiler give way for a while. It would take a quarter of the core
 * from a node that is starting, for code that the start hardly needs. See journal/power-cut.md.
 */
public final class CompilerPriority {
  /** A ninth of another thread's share. With less, it could hold up a collection for long. */
  private static final int NICENESS = 10;

  /**
   * Below the parser, of whose share it would otherwise get three times. That shortens waits, but a
   * full core then runs slow code for minutes. See journal/compiler-and-caches.md.
   */
  private static final int LASTING_NICENESS = 7;

  private CompilerPriority() {}

  /**
   * Returns what ends that while. It does nothing until then, unless the system lets it be undone.
   *
   * @param staysLow whether, on one core, the compiler gives way a little afterwards too
   */
  public static Runnable lower(boolean staysLow) {
    if (!LinuxSyscalls.isHere()) {
      return () -> {};
    }
    int usual = LinuxSyscalls.niceness();

    for (int thread : compilerThreads()) {
      boolean mayRaise = LinuxSyscalls.setNiceness(thread, usual - 1);
      if (mayRaise) {
        LinuxSyscalls.setNiceness(thread, usual + NICENESS);
      }
    }
    int later = usual + (staysLow && ThreadPriorities.SHARE_ONE_CORE ? LASTING_NICENESS : 0);
    return () -> compilerThreads().forEach(thread -> LinuxSyscalls.setNiceness(thread, later));
  }

  private static List<Integer> compilerThreads() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(CompilerPriority::isCompiler)
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    } catch (IOException notMounted) {
      return List.of();
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException hasEnded) {
      return false;
    }
  }
}
