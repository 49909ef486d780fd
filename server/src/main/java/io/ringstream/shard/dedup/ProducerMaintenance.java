package io.ringstream.shard.dedup;

import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.shard.dedup.ProducerArchive.Run;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one replica's files of producers, one task at a time and in small steps. It fetches
 * those that are missing or damaged, verifies each and builds its filter, merges them, and deletes
 * those that are no longer needed.
 */
public final class ProducerMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerMaintenance.class);
  private static final long IDLE_MILLIS = 300;
  private static final long FETCH_MILLIS = 5_000;
  private static final long SPARES_MILLIS = 10_000;

  /** A node whose reads fail more often than this withdraws. */
  private static final long READ_AGAIN_MILLIS = 20_000;

  private static final int ROWS_PER_STEP = 16_384;

  private final Node node;
  private final Replica replica;
  private final EventLoop loop;
  private final ProducerArchive archive;

  /** The nodes that lacked {@link #wantedSpill} too, when they were last asked. */
  private final Set<Integer> lacking = new HashSet<>();

  private OptionalInt wantedSpill = OptionalInt.empty();
  private int source;
  private long nextFetchMillis;
  private long nextScrubMillis;
  private long nextSparesMillis;
  private long nextReadMillis;

  /**
   * What all replicas of a node share.
   *
   * @param acceptsLoss whether the operator lets a shard go on without files that no replica has
   */
  public record Node(
      LoopRpc maintenance,
      Supplier<ClusterMetadata> metadata,
      DedupSettings settings,
      Duration scrubEvery,
      DiskLedger ledger,
      BooleanSupplier acceptsLoss) {}

  /**
   * A replica, from when its log is opened until it is closed.
   *
   * @param opening differs each time
   */
  public record Replica(
      int shard,
      long opening,
      ReplicatedLog<?> log,
      ProducerArchive archive,
      BooleanSupplier isOpen) {}

  private record Download(SpillRange range, PagedFileWriter file, long pages) {}

  public ProducerMaintenance(Node node, Replica replica) {
    this.node = node;
    this.replica = replica;
    this.loop = node.maintenance().loop();
    this.archive = replica.archive();
    this.nextFetchMillis = loop.nowMillis();
    this.nextReadMillis = loop.nowMillis();
    this.nextSparesMillis = loop.nowMillis() + SPARES_MILLIS;
    this.nextScrubMillis = loop.nowMillis() + node.scrubEvery().toMillis();
    loop.execute(this::chooseTask);
  }

  private void chooseTask() {
    if (!replica.isOpen().getAsBoolean()) {
      return;
    }
    archive.deleteNeedless();
    tidySpares();
    ProducerArchive.Cover cover = archive.soundCover();
    if (!cover.missing().equals(wantedSpill)) {
      wantedSpill = cover.missing();
      lacking.clear();
      archive.noteLostEverywhere(false);
    }
    if (loop.nowMillis() >= nextScrubMillis) {
      nextScrubMillis = loop.nowMillis() + node.scrubEvery().toMillis();
      cover.runs().forEach(run -> run.verified = false);
    }
    Optional<Run> unverified = cover.runs().stream().filter(run -> !run.verified).findFirst();
    if (wantedSpill.isPresent() && loop.nowMillis() >= nextFetchMillis) {
      repair(wantedSpill.getAsInt());
    } else if (unverified.isPresent()) {
      verify(unverified.get(), cover.runs());
    } else {
      ProducerMerge.next(
              cover.runs().stream().filter(archive::mayMerge).toList(),
              archive.spills().dayStarts())
          // While a file is missing, the inputs of a merge are not deleted.
          .filter(_ -> wantedSpill.isEmpty())
          .ifPresentOrElse(this::merge, () -> loop.after(IDLE_MILLIS, this::chooseTask));
    }
  }

  private void tidySpares() {
    if (loop.nowMillis() >= nextSparesMillis) {
      nextSparesMillis = loop.nowMillis() + SPARES_MILLIS;
      if (replica.log().isCaughtUp() && placement().target().contains(node.maintenance().self())) {
        archive.deleteSparesIfComplete();
      }
    }
  }

  private ReplicaPlacement placement() {
    return node.metadata().get().placements().placement(replica.shard());
  }

  /** If the memory for filters is used up, the file gets none, and every lookup reads it. */
  private void verify(Run run, List<Run> all) {
    ClusterMetadata metadata = node.metadata().get();
    long freeBytes =
        node.settings()
                .filterBytes(
                    metadata.placements().shards().size(), metadata.membership().members().size())
            - all.stream().mapToLong(other -> other.filter.bytes()).sum()
            + run.filter.bytes();
    var filter = new ProducerFilter(Math.clamp(freeBytes, 0, run.file.producers()));
    ProducerFile.Cursor rows = run.file.scan();
    inSteps(
        () -> {
          run.verified = readSome(rows, row -> filter.add(row.key()));
          if (run.verified) {
            run.filter = filter;
          }
          return run.verified;
        },
        () -> {});
  }

  private void merge(ProducerMerge.Inputs inputs) {
    Optional<Reservation> room = node.ledger().tryReserve(Priority.BACKGROUND, inputs.bytes());
    if (room.isEmpty()) {
      loop.after(IDLE_MILLIS, this::chooseTask);
      return;
    }
    PagedFileWriter output = create(inputs.range());
    var merge = new ProducerMerge(inputs, output);
    inSteps(
        () -> {
          boolean isDone = merge.advance(ROWS_PER_STEP);
          room.get().noteWritten(output.writtenBytes());
          if (isDone) {
            archive.admit(inputs.range());
          }
          return isDone;
        },
        () -> {
          output.close();
          room.get().close();
        });
  }

  /** Repeats a step until it returns true, it meets damage, or the replica is closed. */
  private void inSteps(BooleanSupplier step, Runnable cleanUp) {
    try {
      if (replica.isOpen().getAsBoolean() && !step.getAsBoolean()) {
        loop.execute(() -> inSteps(step, cleanUp));
        return;
      }
    } catch (CorruptPageException damage) {
      archive.noteDamage(damage);
    }
    cleanUp.run();
    loop.execute(this::chooseTask);
  }

  private void repair(int spill) {
    if (archive.takeBack(spill)) {
      loop.execute(this::chooseTask);
      return;
    }
    Optional<SpillRange> unreadable =
        loop.nowMillis() < nextReadMillis ? Optional.empty() : archive.unreadableWith(spill);
    if (unreadable.isPresent()) {
      readAgain(unreadable.get());
      return;
    }
    List<Integer> others =
        placement().holders().stream()
            .filter(holder -> holder != node.maintenance().self())
            .toList();
    // A replica that is behind may still want a file that has rightly expired.
    archive.noteLostEverywhere(replica.log().isCaughtUp() && lacking.containsAll(others));
    if (archive.isLostEverywhere() && node.acceptsLoss().getAsBoolean()) {
      giveUp(spill);
    } else if (others.isEmpty()) {
      endFetch(null);
    } else {
      fetch(others.get(Math.floorMod(source, others.size())), spill, null);
    }
  }

  /** A file that can be read to its end after all counts again. */
  private void readAgain(SpillRange range) {
    nextReadMillis = loop.nowMillis() + READ_AGAIN_MILLIS;
    ProducerFile file;
    try {
      file = archive.open(range);
    } catch (CorruptPageException _) {
      loop.execute(this::chooseTask);
      return;
    }
    ProducerFile.Cursor rows = file.scan();
    inSteps(
        () -> {
          boolean isSound = readSome(rows, _ -> {});
          if (isSound) {
            archive.admit(range);
            nextReadMillis = loop.nowMillis();
          }
          return isSound;
        },
        file::close);
  }

  /** Returns whether the file has ended. */
  private static boolean readSome(ProducerFile.Cursor rows, Consumer<ProducerRow> taker) {
    for (int row = 0; row < ROWS_PER_STEP && rows.hasNext(); row++) {
      taker.accept(rows.next());
    }
    return !rows.hasNext();
  }

  private void giveUp(int spill) {
    LOG.warn(
        "No replica of shard {} has spill {} of its producers. Since trust-disk is despite-loss, the shard goes on without it, and a retry of those batches would count twice",
        replica.shard(),
        spill);
    archive.write(spill, List.of());
    loop.execute(this::chooseTask);
  }

  private void fetch(int from, int spill, @Nullable Download begun) {
    int epoch = placement().epoch().number();
    SpillDigests digests = archive.spills().digests();
    var request =
        new FetchProducers(
            replica.shard(),
            epoch,
            spill,
            digests.end(),
            begun == null ? 0 : begun.pages(),
            node.metadata().get().featureLevel() >= FeatureLevels.THIRD
                    && !placement().target().contains(from)
                ? digests.last()
                : null);
    lacking.remove(from);
    loop.when(
        node.maintenance().call(from, request, FETCH_MILLIS),
        response -> {
          FetchProducers.Part part = response.part();
          if (part == null) {
            lacking.add(from);
            endFetch(begun);
          } else if (replica.isOpen().getAsBoolean()
              && replica.log().isReadableIn(epoch)
              // The source may have merged the file into another meanwhile.
              && (begun == null || begun.range().equals(part.file()))) {
            store(
                from,
                spill,
                part,
                begun == null ? new Download(part.file(), create(part.file()), 0) : begun);
          } else {
            endFetch(begun);
          }
        },
        _ -> endFetch(begun));
  }

  private void store(int from, int spill, FetchProducers.Part part, Download download) {
    Optional<Reservation> room = node.ledger().tryReserve(Priority.BACKGROUND, part.pages().length);
    if (room.isEmpty()) {
      endFetch(download);
      return;
    }
    try (var _ = room.get()) {
      download.file().writePages(download.pages(), part.pages(), part.pages().length);
    }
    long pages = download.pages() + part.pages().length / PagedFile.PAGE_BYTES;
    if (pages < part.filePages()) {
      fetch(from, spill, new Download(download.range(), download.file(), pages));
    } else {
      download.file().commit();
      archive.admit(download.range());
      loop.execute(this::chooseTask);
    }
  }

  /** The next source is asked after a pause, in which other tasks run. */
  private void endFetch(@Nullable Download unfinished) {
    if (unfinished != null) {
      unfinished.file().close();
    }
    source++;
    nextFetchMillis = loop.nowMillis() + IDLE_MILLIS;
    loop.execute(this::chooseTask);
  }

  private PagedFileWriter create(SpillRange range) {
    return archive.create(range, Long.toHexString(replica.opening()));
  }
}
