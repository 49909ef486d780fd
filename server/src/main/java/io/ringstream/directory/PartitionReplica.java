package io.ringstream.directory;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.file.PagedFileWriter.Durability;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.ReplySize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica of a partition complete, merged and undamaged. It always fetches the first file
 * that it lacks, from whoever has it. That one rule retires a new stage, fills a new or wiped node,
 * brings an old disk up to date and replaces a damaged file.
 */
final class PartitionReplica {
  private static final long TICK_MILLIS = 100;
  private static final long FETCH_TIMEOUT_MILLIS = 5_000;
  private static final long NOT_YET_MILLIS = 40;
  private static final int MAX_FETCH_PAGES = 768;
  private static final int MIN_FETCH_PAGES = 24;

  /**
   * All partitions fetch a new stage at once. This much is in flight from its host, because more
   * would only queue up on its network link, in front of the ring's messages.
   */
  private static final int EXPORT_REPLY_PAGES = 2048;

  /** Beyond this, merging goes on: after a failover, a lookup checks the filter of every run. */
  static final int MAX_POSTPONED_RUNS = 32;

  /** The partitions ask for a new stage in turn, within this share of the {@link EraSpread}. */
  private static final double TURNS_SHARE = 0.6;

  private final LoopRpc endpoint;
  private final LabelLookupClient directory;
  private final LocalPartitions store;
  private final int partition;
  private final DirectoryDisk disk;
  private final BooleanSupplier mayGrow;
  private final DiskLedger ledger;
  private final PartitionMerges merges;
  private final PartitionScrub scrub;
  private final EraSpread spread = new EraSpread();
  private ForestGeneration generation;
  private @Nullable Fetch fetch;

  private int failedFetches;

  /** The size of the file that the ledger last refused, or 0 if it has not refused the last. */
  private long refusedBytes;

  private final ReplySize replySize =
      new ReplySize(
          MAX_FETCH_PAGES * PagedFile.PAGE_BYTES,
          FETCH_TIMEOUT_MILLIS / 2,
          this::isInALargeCluster);

  private boolean retryIsDue;
  private boolean closed;

  /** A replica, or a node that has an export or a provisional file of that ring epoch. */
  private record Source(int node, @Nullable RingEpochId export) {}

  /**
   * A file that is being written on that loop, and the room that is reserved for the rest of it.
   */
  private record Output(PagedFileWriter writer, EventLoop loop, Reservation room) {}

  PartitionReplica(
      LabelLookupClient directory,
      DirectoryDisk disk,
      LocalPartitions store,
      ForestGeneration generation,
      int partition,
      Duration scrubEvery,
      BooleanSupplier mayGrow,
      DiskLedger ledger) {
    this.endpoint = directory.endpoint();
    this.directory = directory;
    this.store = store;
    this.generation = generation;
    this.partition = partition;
    this.disk = disk;
    this.mayGrow = mayGrow;
    this.ledger = ledger;
    this.merges = new PartitionMerges(disk, store, partition, ledger, this::getsLookups);
    this.scrub = new PartitionScrub(disk, store, partition, scrubEvery);
    store.open(partition);
    follow();
    endpoint.loop().execute(this::tick);
  }

  void update(ForestGeneration next) {
    generation = next;
    follow();
    startFetch();
  }

  private void follow() {
    spread.update(directory.metadataCache().metadata(), generation, endpoint.loop().nowMillis());
    store.change(
        partition,
        files -> files.follow(generation.directory().lastRetired(), generation.ringEpoch()));
  }

  /** Whether it fetches no new stage for lack of room. A merge soon gives its room back. */
  boolean isPaused() {
    return !mayGrow.getAsBoolean() || (merges.isIdle() && lacksRoom());
  }

  /** After a refusal, the replica is paused until the disk has that much room. */
  Optional<Reservation> tryReserve(Priority priority, long bytes) {
    Optional<Reservation> room = ledger.tryReserve(priority, bytes);
    refusedBytes = room.isEmpty() ? bytes : 0;
    return room;
  }

  private boolean lacksRoom() {
    return refusedBytes > 0 && refusedBytes > ledger.availableBytes(Priority.FOREST);
  }

  NodeReport.Partition report() {
    boolean isPaused = isPaused();
    return store.get(
        partition,
        files ->
            new NodeReport.Partition(
                generation.id(),
                partition,
                files.completeStages(),
                files.bytes(),
                isPaused,
                generation.ringEpoch(),
                files.firstMissing().from()));
  }

  void close() {
    closed = true;
    if (fetch != null) {
      fetch.close();
    }
    merges.close();
    scrub.close();
    store.close(partition);
  }

  private void tick() {
    if (!closed) {
      startFetch();
      if (mayGrow.getAsBoolean() && !postponesMerges()) {
        merges.startNext();
      }
      scrub.tick();
      // All replicas of a node wake together.
      long nowMillis = endpoint.loop().nowMillis();
      endpoint.loop().after(TICK_MILLIS - Math.floorMod(nowMillis, TICK_MILLIS), this::tick);
    }
  }

  private void startFetch() {
    if (closed || fetch != null) {
      return;
    }
    ForestFileId wanted = store.get(partition, PartitionStore::firstMissing);
    if ((!mayGrow.getAsBoolean() || lacksRoom()) && !replacesDamage(wanted)) {
      return;
    }
    if (wanted.from() >= generation.directory().sealed()) {
      return;
    }
    long waitMillis = millisUntilItsTurn(wanted);
    if (waitMillis > 0) {
      retryAfter(Math.min(waitMillis, TICK_MILLIS));
      return;
    }
    List<Source> sources = sources(wanted);
    if (!sources.isEmpty()) {
      fetch = new Fetch(sources.get(failedFetches % sources.size()), wanted);
      fetch.request();
    }
  }

  /** The host of a new stage serves every partition, while all questions pass through it. */
  private long millisUntilItsTurn(ForestFileId wanted) {
    double place = (double) partition / generation.directory().partitions().size();
    return wanted.from() < generation.directory().retired()
        ? 0
        : spread.millisAt(TURNS_SHARE * place) - endpoint.loop().nowMillis();
  }

  private void retryAfter(long millis) {
    if (!retryIsDue) {
      retryIsDue = true;
      endpoint
          .loop()
          .after(
              millis,
              () -> {
                retryIsDue = false;
                startFetch();
              });
    }
  }

  /** A file that replaces a damaged one takes the room that the damaged one had. */
  private boolean replacesDamage(ForestFileId file) {
    return store.get(partition, files -> files.hasReached(file.from()));
  }

  /**
   * The host of a stage that is not yet retired is still part of the ring, so it sends each file
   * only once, to the first replica. The others fetch from that one, unless it fails them. A
   * provisional file may also have been handed to any replica.
   */
  private List<Source> sources(ForestFileId wanted) {
    int stage = wanted.from();
    List<Integer> replicas = directory.replicas(generation, partition);
    var others = new ArrayList<>(replicas);
    others.removeIf(node -> node == endpoint.self());
    if (stage < generation.directory().retired()) {
      return others.stream().map(node -> new Source(node, null)).toList();
    }
    HomeAssignment homes = generation.ring().homes();
    if (wanted.kind() == ForestFileId.Kind.NAMES
        && homes != null
        && homes.keeps(endpoint.self(), partition, stage)) {
      return List.of(); // This node writes that file itself.
    }
    if (wanted.kind() != ForestFileId.Kind.NAMES && generation.ring().has(stage)) {
      others.add(
          replicas.getFirst() == endpoint.self() ? 0 : 1,
          generation.ring().assignment(stage).host());
    }
    return others.stream()
        .distinct()
        .map(node -> new Source(node, generation.ringEpochId()))
        .toList();
  }

  /**
   * Merging only makes lookups faster. So a replica that gets none leaves the core and the disk to
   * the stages that are waiting to retire, and to a new generation.
   */
  private boolean postponesMerges() {
    return !getsLookups()
        && (generation.ring().stages().size() > 1
            || directory.metadataCache().metadata().forests().building() != null)
        && store.get(partition, PartitionStore::runCount) <= MAX_POSTPONED_RUNS;
  }

  private boolean getsLookups() {
    return directory.replicas(generation, partition).getFirst() == endpoint.self();
  }

  /** Copies one file from one node. Files of one id may differ in bytes, so it never mixes two. */
  private final class Fetch {
    private final Source source;

    /** Null if the file counts as soon as it has been copied. */
    private final ProvisionalFiles.@Nullable Key provisional;

    private ForestFileId file;
    private @Nullable Output output;
    private long pages;
    private long length;

    Fetch(Source source, ForestFileId wanted) {
      this.source = source;
      this.file = wanted;
      RingEpochId epoch = source.export();
      this.provisional = epoch != null ? new ProvisionalFiles.Key(epoch.ringEpoch(), wanted) : null;
    }

    void request() {
      int partitions = generation.directory().partitions().size();
      int maxPages =
          file.kind() == ForestFileId.Kind.RUN && source.export() != null
              ? Math.clamp(EXPORT_REPLY_PAGES / partitions, MIN_FETCH_PAGES, MAX_FETCH_PAGES)
              : MAX_FETCH_PAGES;
      int pagesInTime = replySize.bytes() / PagedFile.PAGE_BYTES;
      var request = new ReadPages(file, source.export(), pages, Math.min(maxPages, pagesInTime));
      long askedMillis = endpoint.loop().nowMillis();
      endpoint
          .loop()
          .when(
              endpoint.peers().call(source.node(), request, FETCH_TIMEOUT_MILLIS),
              reply -> {
                // The source may hold a first request until it has the file.
                if (pages > 0 || provisional == null) {
                  replySize.replied(endpoint.loop().nowMillis() - askedMillis);
                }
                received(reply);
              },
              _ -> {
                replySize.failed(endpoint.loop().nowMillis() - askedMillis);
                failed();
              });
    }

    void close() {
      if (output != null) {
        output.writer().deleteUnfinished();
        output.loop().execute(output.writer()::close);
        output.room().close();
      }
      fetch = null;
    }

    private void received(Pages reply) {
      if (closed) {
        return;
      }
      if (reply.length() == Pages.NOT_YET && file.from() >= generation.directory().retired()) {
        close();
        retryAfter(NOT_YET_MILLIS);
        return;
      }
      if (!followsOn(reply)) {
        failed();
        return;
      }
      file = reply.file();
      length = reply.length();
      output = output == null ? openIfItFits().orElse(null) : output;
      if (output == null) {
        close();
        return;
      }
      write(output, reply.bytes());
    }

    private void write(Output to, byte[] bytes) {
      long first = pages;
      pages += bytes.length / PagedFile.PAGE_BYTES;
      boolean isLast = pages >= length;
      disk.run(
          to.loop(),
          () -> {
            to.writer().writePages(first, bytes, bytes.length);
            if (isLast) {
              to.writer().commit();
            }
            return to.writer().writtenBytes();
          },
          writtenBytes -> written(to, writtenBytes),
          _ -> failed());
    }

    private void written(Output to, long writtenBytes) {
      if (closed) {
        return;
      }
      to.room().noteWritten(writtenBytes);
      if (pages < length) {
        request();
        return;
      }
      add(to.writer());
      failedFetches = file.from() >= generation.directory().retired() ? 0 : failedFetches;
      close();
      startFetch();
    }

    /** The file may have been handed to this replica meanwhile. */
    private void add(PagedFileWriter committed) {
      if (provisional == null) {
        store.name(file, committed);
        store.add(file, disk::delete);
      } else if (!store.get(partition, files -> files.has(file))) {
        committed.rename();
        store.add(provisional);
      }
    }

    private Optional<Output> openIfItFits() {
      long bytes = length * PagedFile.PAGE_BYTES;
      Optional<Reservation> room =
          tryReserve(replacesDamage(file) ? Priority.JOURNAL : Priority.FOREST, bytes);
      Path path =
          provisional == null
              ? store.path(file)
              : store.get(partition, files -> files.provisional().path(provisional));
      return room.map(
          reserved ->
              new Output(
                  new PagedFileWriter(path, file, "fetch", Durability.WITHOUT_NAME),
                  disk.loopFor(generation, file),
                  reserved));
    }

    private boolean followsOn(Pages reply) {
      try {
        PagedFile.verify(reply.file(), pages, reply.bytes());
      } catch (CorruptPageException _) {
        return false;
      }
      return reply.bytes().length > 0
          && (pages == 0
              ? reply.file().contains(file)
              : reply.file().equals(file) && reply.length() == length);
    }

    /**
     * Abandons this fetch. The next tick tries the next source, but a checkpoint waits for a
     * provisional file.
     */
    private void failed() {
      if (!closed) {
        failedFetches = (failedFetches + 1) & Integer.MAX_VALUE;
        close();
        if (provisional != null) {
          retryAfter(NOT_YET_MILLIS);
        }
      }
    }
  }

  private boolean isInALargeCluster() {
    return directory.metadataCache().metadata().isLarge();
  }
}
