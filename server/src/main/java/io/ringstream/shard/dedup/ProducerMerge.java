package io.ringstream.shard.dedup;

import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.shard.dedup.ProducerArchive.Run;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Merges two neighbouring files, and keeps only the newer record of a producer that is in both. */
final class ProducerMerge {
  private final ProducerFile.Cursor older;
  private final ProducerFile.Cursor newer;
  private final ProducerFile.Writer writer;
  private final long digest;

  record Inputs(Run older, Run newer) {
    SpillRange range() {
      return new SpillRange(older.range().from(), newer.range().to());
    }

    long bytes() {
      return older.file.bytes() + newer.file.bytes();
    }
  }

  ProducerMerge(Inputs inputs, PagedFileWriter output) {
    this.older = inputs.older().file.scan();
    this.newer = inputs.newer().file.scan();
    this.writer = new ProducerFile.Writer(output);
    this.digest = SpillDigests.ofBoth(inputs.older().file.digest(), inputs.newer().file.digest());
  }

  /**
   * Today's files are merged like the digits of a binary counter, and those of a past day into one.
   *
   * @param runs neighbours, newest first
   */
  static Optional<Inputs> next(List<Run> runs, List<Integer> dayStarts) {
    List<Inputs> pairs =
        IntStream.range(1, runs.size())
            .mapToObj(at -> new Inputs(runs.get(at), runs.get(at - 1)))
            .filter(
                pair ->
                    dayStarts.stream()
                        .noneMatch(
                            start -> start > pair.range().from() && start < pair.range().to()))
            .toList();
    return pairs.reversed().stream()
        .filter(pair -> pair.older().range().length() <= pair.newer().range().length())
        .findFirst()
        .or(
            () ->
                pairs.stream()
                    .filter(pair -> pair.range().to() <= dayStarts.getLast())
                    .findFirst());
  }

  /** Goes through that many rows. Returns true once the output is committed. */
  boolean advance(int rows) {
    for (int row = 0; row < rows; row++) {
      if (!older.hasNext() && !newer.hasNext()) {
        writer.commit(digest);
        return true;
      }
      int order =
          older.hasNext() && newer.hasNext()
              ? older.peek().key().compareTo(newer.peek().key())
              : Boolean.compare(newer.hasNext(), older.hasNext());
      if (order == 0) {
        older.next();
      } else {
        writer.add(order < 0 ? older.next() : newer.next());
      }
    }
    return false;
  }
}
