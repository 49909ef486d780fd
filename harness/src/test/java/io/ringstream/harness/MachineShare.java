package io.ringstream.harness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A long test's leave to run. One test may always run for every six cores. Further ones start only
 * while CPU is to spare, so a slow machine runs fewer at once than a fast one. The tests' JVMs
 * agree by locking bytes of one file.
 */
record MachineShare(FileChannel locks) implements AutoCloseable {
  private static final int CORES_PER_TEST = 6;
  private static final double MAX_CPU_USE = 0.7;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  /** Ten seconds, in which the test that started last has put its cluster under load. */
  private static final int LOOKS_PER_MEASUREMENT = 50;

  static MachineShare await() throws IOException {
    FileChannel locks = FileChannel.open(Path.of("target", "long-tests.lock"), CREATE, WRITE);
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    try (FileLock _ = locks.lock(0, 1, false)) {
      system.getCpuLoad(); // Each call measures the time since the last.
      for (int look = 1; !takeSeat(locks); look++) {
        if (look % LOOKS_PER_MEASUREMENT == 0 && system.getCpuLoad() < MAX_CPU_USE) {
          break;
        }
        Await.sleep(BETWEEN_LOOKS);
      }
    }
    return new MachineShare(locks);
  }

  private static boolean takeSeat(FileChannel locks) throws IOException {
    int seats = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_TEST);
    for (int seat = 1; seat <= seats; seat++) {
      if (locks.tryLock(seat, 1, false) != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    locks.close();
  }
}
