package io.ringstream.forest.file;

import io.ringstream.forest.file.ForestFileId.Kind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which files the partitions of a generation have for each stage.
 *
 * @param hasBase stage 0 is a base, which was built in bulk. Every other stage is an era.
 * @param hasTable that base has a table of pairs
 */
public record ForestLayout(int partitions, boolean hasBase, boolean hasTable) {
  public ForestLayout(int partitions, boolean hasBase) {
    this(partitions, hasBase, false);
  }

  /** The first stage that is not the base. */
  public int firstLiveStage() {
    return hasBase ? 1 : 0;
  }

  public boolean isBase(int stage) {
    return stage < firstLiveStage();
  }

  /** The files of one stage in one partition, before any merge. Lookups need the first soonest. */
  public List<ForestFileId> files(long generation, int partition, int stage) {
    Stream<Kind> kinds =
        isBase(stage)
            ? ForestFileId.baseKinds(hasTable).stream()
            : Stream.of(Kind.RUN, Kind.NAMES, Kind.STAGE)
                .filter(kind -> kind != Kind.STAGE || stage % partitions == partition);
    return kinds.map(kind -> ForestFileId.ofStage(generation, partition, kind, stage)).toList();
  }
}
