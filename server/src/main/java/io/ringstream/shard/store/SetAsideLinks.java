package io.ringstream.shard.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the stores that a replica set aside when it gave up its log. They may hold the only copy of
 * links that the other replicas have yet to fetch. They may also hold links that the shard went on
 * without, so each is read only as far as its {@link TermHistory} agrees with the replica's.
 */
public final class SetAsideLinks {
  static final int MAX_LINKS = 200_000;

  private final Path aside;
  private final Map<Path, SegmentSet> opened = new HashMap<>();

  public SetAsideLinks(Path aside) {
    this.aside = aside;
  }

  /**
   * Returns consecutive chunks from the start of a gap on, or none. The last chunk never reaches
   * beyond the gap.
   *
   * @param history of the replica that has the gap, read after the gap was found
   */
  public List<StoredChunk> read(PositionRange gap, TermHistory history) {
    return read(stores(), gap, history);
  }

  /** The same, from only those stores that had been migrated. */
  public List<StoredChunk> readMigrated(PositionRange gap, TermHistory history) {
    return read(stores().stream().filter(MigratedMark::isIn).toList(), gap, history);
  }

  private List<StoredChunk> read(List<Path> stores, PositionRange gap, TermHistory history) {
    for (Path store : stores) {
      long end = Math.min(gap.to(), TermHistory.savedIn(store).agreementWith(history));
      if (end > gap.from()) {
        var span = new PositionRange(gap.from(), end);
        var page = new ReadResultBuilder(span, MAX_LINKS);
        SegmentSet segments = opened.computeIfAbsent(store, SetAsideLinks::open);
        try {
          segments.read(span.from(), page::addFrom);
          return page.chunks().stream().map(chunk -> chunk.within(span)).toList();
        } catch (MissingLinksException _) {
          // This store had the same gap, or its segment is damaged. Another may have the links.
          List<StoredChunk> sound = segments.readDamaged(span, MAX_LINKS);
          if (!sound.isEmpty()) {
            return sound;
          }
        }
      }
    }
    return List.of();
  }

  /** The positions from which {@link #read} may give links again after some that it lacks. */
  public LongStream starts() {
    return stores().stream()
        .flatMapToLong(store -> opened.computeIfAbsent(store, SetAsideLinks::open).starts());
  }

  /** Whether any store has links in that gap, even if nothing vouches for them. */
  public boolean mayHold(PositionRange gap) {
    return stores().stream()
        .anyMatch(store -> opened.computeIfAbsent(store, SetAsideLinks::open).mayHold(gap));
  }

  /** Deletes the segments whose links the replica has again, so that no shard is on disk twice. */
  public void deleteReplaced(LinkStore replica, TermHistory history) {
    long closedEnd = replica.closedEnd();
    List<PositionRange> gaps = replica.gaps();
    for (Path store : stores()) {
      long end = Math.min(closedEnd, TermHistory.savedIn(store).agreementWith(history));
      opened
          .computeIfAbsent(store, SetAsideLinks::open)
          .deleteIf(span -> span.to() <= end && gaps.stream().noneMatch(span::overlaps));
    }
  }

  /** Must be called after the stores have been deleted, since their names will be used again. */
  public void forget() {
    opened.clear();
  }

  private static SegmentSet open(Path store) {
    var directory = new SegmentDirectory(store);
    return new SegmentSet(directory, directory.recover(Long.MAX_VALUE));
  }

  private List<Path> stores() {
    if (!Files.exists(aside)) {
      return List.of();
    }
    try (Stream<Path> folders = Files.list(aside)) {
      // Logs are set aside here too.
      return folders.filter(folder -> folder.toString().endsWith("-links")).sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot list " + aside, failure);
    }
  }
}
