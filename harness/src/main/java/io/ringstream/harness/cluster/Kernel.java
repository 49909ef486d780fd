package io.ringstream.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The kernel's own account of processes, which nothing in them can flatter. */
public final class Kernel {
  private Kernel() {}

  /** Every byte sent over loopback by anyone on this machine, packet headers included. */
  public static long loopbackBytes() {
    return number(field(Io.get(() -> Files.readAllLines(Path.of("/proc/net/dev"))), "lo"));
  }

  public static long residentBytes(long pid) {
    return number(field(status(pid), "VmRSS")) * 1024;
  }

  public static long threads(long pid) {
    return number(field(status(pid), "Threads"));
  }

  /** Those that this process may run on, which need not begin at 0. */
  public static IntStream allowedCores() {
    String ranges = field(status(ProcessHandle.current().pid()), "Cpus_allowed_list");
    return Pattern.compile(",")
        .splitAsStream(ranges)
        .flatMapToInt(
            range ->
                IntStream.rangeClosed(
                    Integer.parseInt(range.replaceAll("-.*", "")),
                    Integer.parseInt(range.replaceAll(".*-", ""))));
  }

  /** The time on a core of the process's threads that have that name. */
  public static long threadCpuNanos(long pid, String name) {
    long nanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          if (stat.contains("(" + name + ")")) {
            // User and system time, in hundredths of a second.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            nanos += 10_000_000 * (Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
          }
        } catch (IOException _) {
          // That thread has ended meanwhile.
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return nanos;
  }

  /** Sockets included. */
  public static long openFiles(long pid) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A zombie is dead once its last thread has gone, and with it its ports and file locks. */
  static boolean isAlive(long pid) {
    List<String> status = status(pid);
    return !status.isEmpty()
        && (!field(status, "State").startsWith("Z") || number(field(status, "Threads")) > 1);
  }

  static boolean isPaused(long pid) {
    return field(status(pid), "State").startsWith("T");
  }

  /** 0 once the process has gone. */
  static long peakResidentBytes(long pid) {
    return number(field(status(pid), "VmHWM")) * 1024;
  }

  /** 0 once the process has gone. */
  static long cpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toNanos)
        .orElse(0L);
  }

  public static void signal(long pid, String signal) {
    Command.run(List.of("sh", "-c", "kill -" + signal + " " + pid)).requireSuccess();
  }

  private static List<String> status(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status"));
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String field(List<String> lines, String name) {
    return lines.stream()
        .map(String::strip)
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1).strip())
        .findFirst()
        .orElse("0");
  }

  private static long number(String field) {
    return Long.parseLong(field.split("\\s", 2)[0]);
  }
}
