package io.ringstream.platform.os;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The kernel's count of a core's time since the machine started, in ticks. Unlike a process's own
 * count, it includes the network's work and what the host has stolen.
 *
 * @param spare the time in which the core was idle, or ran work of low priority
 */
public record SpareTime(long spare, long total) {
  // The columns of /proc/stat, after the core's name. Those after the last repeat earlier ones.
  private static final int NICE = 1;
  private static final int IDLE = 3;
  private static final int IOWAIT = 4;
  private static final int COLUMNS = 8;

  /** Empty unless this process is confined to one core. */
  public static Optional<SpareTime> ofOnlyCore() {
    return ThreadPriorities.ONLY_CORE.flatMap(
        core -> {
          try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            return of(core, lines);
          } catch (IOException notMounted) {
            return Optional.empty();
          }
        });
  }

  static Optional<SpareTime> of(int core, Stream<String> lines) {
    return lines
        .filter(line -> line.startsWith("cpu" + core + " "))
        .findFirst()
        .map(line -> Splitter.on(' ').splitToStream(line).skip(1).limit(COLUMNS))
        .map(columns -> columns.map(Long::parseLong).toList())
        .map(SpareTime::ofColumns);
  }

  /** The share of the time since {@code earlier} that was not spare. */
  public double busySince(SpareTime earlier) {
    return total == earlier.total
        ? 0
        : 1 - (double) (spare - earlier.spare) / (total - earlier.total);
  }

  private static SpareTime ofColumns(List<Long> ticks) {
    return new SpareTime(
        ticks.get(NICE) + ticks.get(IDLE) + ticks.get(IOWAIT),
        ticks.stream().mapToLong(Long::longValue).sum());
  }
}
