package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.EraSpread;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Home}, and its eras on their way to disk. It writes an era's run for each partition of
 * which the metadata's lineup says that it has the whole era. A home and its standby both do, so
 * the loss of either delays no era.
 */
final class RunningHome {
  private static final long TICK_MILLIS = 100;

  /**
   * An era that has not retired after this long may have lost a run to damage, so the runs are
   * written again.
   */
  private static final long REWRITE_AFTER_MILLIS = 10_000;

  final Home home;
  private final Surroundings node;
  private final int firstEra;
  private final long firstLineup;
  private final TreeMap<Integer, EraWriter> writers = new TreeMap<>();
  private final EraSpread spread = new EraSpread();
  private ForestGeneration generation;
  private HomeLineup lineup;
  private boolean tickIsDue;
  private boolean closed;

  /** What all homes of one node share. */
  record Surroundings(
      HomeAssignment.Host self,
      EventLoop loop,
      EventLoop directoryLoop,
      MetadataCache metadataCache,
      DirectoryServer directory,
      Path folder) {}

  /** It starts empty in that era, and serves only that version of the lineup and later ones. */
  RunningHome(Surroundings node, ForestGeneration first, int firstEra, long firstLineup) {
    HomeAssignment homes = requireNonNull(first.ring().homes());
    this.node = node;
    this.generation = first;
    this.lineup = homes.copies();
    this.firstEra = firstEra;
    this.firstLineup = firstLineup;
    this.home =
        new Home(
            firstEra,
            homes.memtableRoom(node.self()),
            (names, endEra) -> node.directory().lookUpNames(first.id(), names, endEra));
    loadFilters();
  }

  ForestGeneration generation() {
    return generation;
  }

  /** Whether it has all that the head's lineup of that version ascribes to this node. */
  boolean belongsTo(long lineupVersion) {
    return lineupVersion >= firstLineup;
  }

  /**
   * The lineup changes only between attempts. A node that was left out hears of no later attempt,
   * and learns only so that its last one is over.
   */
  boolean knowsOfLaterLineup(@Nullable Attempt attempt) {
    return Attempt.lineupOf(attempt) < Math.max(firstLineup, lineup.version());
  }

  void update(ForestGeneration next) {
    HomeLineup reported = requireNonNull(next.ring().homes()).copies();
    boolean hasNews =
        reported.version() > lineup.version()
            || next.directory().retired() > generation.directory().retired();
    generation = next;
    lineup = reported;
    if (hasNews && next.ring().hasLineup()) {
      loadFilters();
    }
    spread.update(node.metadataCache().metadata(), next, node.loop().nowMillis());
    while (home.erasOnDisk() < next.directory().retired() && hasStored(home.erasOnDisk())) {
      release(home.retireOldest());
    }
    int firstUnwritten = Math.max(firstEra, next.directory().retired());
    for (int era = firstUnwritten; era < next.directory().sealed(); era++) {
      if (!partitionsOf(era).isEmpty()) {
        writers.computeIfAbsent(era, this::write);
      }
    }
    if (home.erasOnDisk() < next.directory().sealed() && !tickIsDue) {
      tickIsDue = true;
      node.loop().after(TICK_MILLIS, this::tick);
    }
  }

  void close() {
    closed = true;
    home.close();
    writers.values().forEach(EraWriter::cancel);
    node.directoryLoop().execute(home.memtable::close);
  }

  private List<Integer> partitionsOf(int era) {
    return lineup.partitionsOf(node.self(), era);
  }

  /** A standby gets no lookups that would load them, and must be ready for all at once. */
  private void loadFilters() {
    partitionsOf(Integer.MAX_VALUE)
        .forEach(partition -> node.directory().loadFilters(generation.id(), partition));
  }

  private void tick() {
    tickIsDue = false;
    if (!closed) {
      update(generation);
    }
  }

  private boolean hasStored(int era) {
    return node.directory().report().stream()
        .filter(replica -> replica.generation() == generation.id() && replica.stages() > era)
        .map(NodeReport.Partition::partition)
        .toList()
        .containsAll(partitionsOf(era));
  }

  private EraWriter write(int era) {
    var writer =
        new EraWriter(
            node.directoryLoop(), node.directory(), node.folder(), generation, home.endEra(era));
    node.loop()
        .when(
            writer.start(partitionsOf(era), spread.millis()),
            _ -> node.loop().after(REWRITE_AFTER_MILLIS, () -> writers.remove(era)),
            _ -> {});
    return writer;
  }

  /** The era's room is free only once its writer has stopped. */
  private void release(int era) {
    Optional.ofNullable(writers.remove(era)).ifPresent(EraWriter::cancel);
    Runnable free =
        () -> {
          if (!closed) {
            home.memtable.releaseBefore(era + 1);
          }
        };
    node.directoryLoop().execute(() -> node.loop().execute(free));
  }
}
