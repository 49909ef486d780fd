package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.Kernel;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/** Something that a node holds, and must not hold ever more of. */
enum Holding {
  RESIDENT_KIB(32 << 10),
  LIVE_HEAP_KIB(4 << 10),
  THREADS(4),
  OPEN_FILES(16),
  DISK_KIB(16 << 10);

  /** By how much it wanders in a node that leaks nothing. */
  final long slack;

  Holding(long slack) {
    this.slack = slack;
  }

  long of(long pid, Path data) {
    return switch (this) {
      case RESIDENT_KIB -> Kernel.residentBytes(pid) >> 10;
      case LIVE_HEAP_KIB -> liveHeapBytes(pid) >> 10;
      case THREADS -> Kernel.threads(pid);
      case OPEN_FILES -> Kernel.openFiles(pid);
      case DISK_KIB ->
          Folders.files(data).values().stream().mapToLong(BasicFileAttributes::size).sum() >> 10;
    };
  }

  /** The histogram follows a full collection, which fills with arrays the gaps that it leaves. */
  private static long liveHeapBytes(long pid) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Command histogram = Command.run(List.of(jcmd, Long.toString(pid), "GC.class_histogram"));
    histogram.requireSuccess();
    return bytesOf("Total ", histogram) - bytesOf("jdk.internal.vm.Filler", histogram);
  }

  private static long bytesOf(String name, Command histogram) {
    return histogram
        .output()
        .lines()
        .filter(line -> line.contains(name))
        .mapToLong(line -> Long.parseLong(line.strip().split("\\s+")[2]))
        .sum();
  }
}
