package io.ringstream.harness.flood;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The kind and the watermark of every batch of one generator, over all its runs. */
record BatchLog(List<BatchKind> kinds, long[] watermarks) {
  static final BatchLog EMPTY = new BatchLog(List.of(), new long[0]);

  static BatchLog read(Path file) throws IOException {
    List<String[]> rows = Files.readAllLines(file).stream().map(row -> row.split(" ", 2)).toList();
    return new BatchLog(
        rows.stream().map(row -> BatchKind.valueOf(row[0])).toList(),
        rows.stream().mapToLong(row -> Long.parseLong(row[1])).toArray());
  }

  void write(Path file) throws IOException {
    Stream<String> rows =
        IntStream.range(0, size()).mapToObj(batch -> kinds.get(batch) + " " + watermarks[batch]);
    Files.write(file, rows.toList());
  }

  int size() {
    return kinds.size();
  }

  /** The caller fills in the new batches' watermarks. */
  BatchLog followedBy(List<BatchKind> more) {
    return new BatchLog(
        Stream.concat(kinds.stream(), more.stream()).toList(),
        Arrays.copyOf(watermarks, size() + more.size()));
  }
}
