package io.ringstream.forest.file;

import com.google.common.base.Joiner;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Identifies an immutable file of the forest on disk. All files with one id have the same meaning,
 * whichever node wrote them, so any replica can supply one that another lacks.
 *
 * @param from the first stage that the file covers
 * @param to the stage after the last one that it covers
 */
public record ForestFileId(long generation, int partition, Kind kind, int from, int to) {
  /** Every partition has one file of each of these kinds for a base, which is stage 0. */
  public static final List<Kind> BASE_KINDS = List.of(Kind.NAMES, Kind.TREE, Kind.GROUPS);

  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{1,9})-(\\d{1,9})\\.("
              + Joiner.on('|').join(Kind.values()).toLowerCase(Locale.ROOT)
              + ")");

  /** What a file holds. */
  public enum Kind {
    /**
     * One partition's directory entries for a range of stages; see {@link
     * io.ringstream.forest.DirectoryRun}.
     */
    RUN,
    /** The tree links and sets of one stage; see {@link io.ringstream.forest.RetiredStageFile}. */
    STAGE,
    /** One partition's names for a range of eras; see {@link io.ringstream.forest.NameRun}. */
    NAMES,
    /** The paths of a base; see {@link io.ringstream.forest.base.TreeFile}. */
    TREE,
    /** The members of a base's groups; see {@link io.ringstream.forest.base.GroupFile}. */
    GROUPS,
    /** A base's table of pairs; see {@link io.ringstream.forest.pairs.PairFile}. */
    PAIRS,
    /** That table's anchors; see {@link io.ringstream.forest.pairs.AnchorFile}. */
    ANCHORS
  }

  /** The kinds of a base with or without a table of pairs. */
  public static List<Kind> baseKinds(boolean hasTable) {
    return hasTable
        ? Stream.concat(BASE_KINDS.stream(), Stream.of(Kind.PAIRS, Kind.ANCHORS)).toList()
        : BASE_KINDS;
  }

  /** The file that the host of a sealed stage writes for one partition. */
  public static ForestFileId ofStage(long generation, int partition, Kind kind, int stage) {
    return new ForestFileId(generation, partition, kind, stage, stage + 1);
  }

  /** Returns nothing if the name is not that of a finished file. */
  public static Optional<ForestFileId> parse(long generation, int partition, String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? Optional.of(
            new ForestFileId(
                generation,
                partition,
                Kind.valueOf(parts.group(3).toUpperCase(Locale.ROOT)),
                Integer.parseInt(parts.group(1)),
                Integer.parseInt(parts.group(2))))
        : Optional.empty();
  }

  public int stages() {
    return to - from;
  }

  public String name() {
    return from + "-" + to + "." + kind.name().toLowerCase(Locale.ROOT);
  }

  /** The file's path below the forest's folder. */
  public String path() {
    return generation + "/" + partition + "/" + name();
  }

  /** The file's name in the folder into which a sealed stage is exported. */
  public String exportName() {
    return partition + "." + name();
  }

  public boolean contains(ForestFileId other) {
    return kind == other.kind && from <= other.from && other.to <= to;
  }
}
