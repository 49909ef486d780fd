package io.ringstream.node;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskCalls;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.disk.FolderSize;
import io.ringstream.platform.disk.NewerFormatException;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.os.PageCache;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. This class locks it, verifies that it belongs to this node, and monitors
 * its free space.
 */
final class DataFolder {

  private static final long MEASURE_EVERY_MILLIS = 500;
  private static final long REPLAY_MILLIS = 30_000;
  private static final long MIN_RESERVE_BYTES = 128 * MemoryBudget.MIB;

  /** A stage's journal and export take three times its memory, and a node hosts up to four. */
  private static final int MARGIN_STAGES = 3 * MemoryBudget.STAGES_PER_NODE;

  private static final int MARGINS_PER_DISK = 10;
  private static final long MIN_STAGE_BYTES = MemoryBudget.MIB;
  private static final NodeReport.Disk UNMEASURED = new NodeReport.Disk(0, false);

  private final NodeConfig config;
  private final NodeConfig configOfThisStart;
  private final File folder;

  // Only held: the lock lasts as long as the channel is reachable.
  @SuppressWarnings("UnusedVariable")
  private final FileLock lock;

  private final BallastFile ballast;
  private final DiskLedger ledger;

  /** The folder's size at a start that found no room, or else 0. */
  private final long bytesAtFullStart;

  private volatile NodeReport.Disk disk = UNMEASURED;
  private volatile boolean isUnreadable;
  private volatile @Nullable Thread prober;
  private volatile long probedNanos = System.nanoTime();
  private volatile int lastProbeSeconds;
  private volatile int probeSeconds;

  DataFolder(NodeConfig config, EventLoop maintenance) {
    this(config, config.data().toFile(), maintenance);
  }

  /** Unlike a FileStore, a File needs no table of mounts, which a chroot lacks. */
  DataFolder(NodeConfig config, File folder, EventLoop maintenance) {
    this.config = config;
    this.folder = folder;
    this.ballast = new BallastFile(config.data());
    this.ledger = new DiskLedger(() -> askAgainIfZero(folder::getUsableSpace), ballast);

    Path data = config.data();
    try {
      DurableFiles.createDirectories(data);
      Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwx------"));
      FileLock taken =
          FileChannel.open(
                  data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
              .tryLock();
      if (taken == null) {
        throw new StartupException(
            "Another node is using " + data + ": stop it, or give this one a folder of its own.");
      }
      lock = taken;
      ledger.measure(this::measureLimits);
      if (ledger.availableBytes(Priority.JOURNAL) <= 0) {
        ballast.release();
      }
      bytesAtFullStart = ballast.isReleased() ? FolderSize.upTo(folder, Long.MAX_VALUE) : 0;
      claim(data.resolve("identity"));
      this.configOfThisStart = TrustedDisk.prepare(config, Instant.now());
      syncNames(data);
    } catch (NewerFormatException newer) {
      throw new StartupException(newer.sentence());
    } catch (CorruptFileException damage) {
      throw new StartupException(
          damage.getMessage() + ": run \"ringstream check --data " + data + "\".");
    } catch (IOException | UncheckedIOException failure) {
      throw new StartupException(
          "Cannot use the folder "
              + data
              + " ("
              + failure.getMessage()
              + "): fix that, and start the node again.");
    }
    long replayEndMillis = maintenance.nowMillis() + REPLAY_MILLIS;
    maintenance.every(
        MEASURE_EVERY_MILLIS,
        () -> {
          ledger.measure(this::measureLimits);
          resizeBallast(maintenance.nowMillis() < replayEndMillis);
        });
  }

  /** A stage's memory, lowered on a small disk until the margin holds the stages' files. */
  static long stageBytes(NodeConfig config) {
    long size = askAgainIfZero(config.data().toFile()::getTotalSpace);
    long total = Math.min(config.diskLimitBytes(), size == 0 ? Long.MAX_VALUE : size);
    return Math.min(
        config.budget().stageBytes(),
        Math.max(MIN_STAGE_BYTES, total / MARGINS_PER_DISK / MARGIN_STAGES));
  }

  /** The settings, without a {@code trust-disk} that does not count for this folder. */
  NodeConfig configOfThisStart() {
    return configOfThisStart;
  }

  NodeReport.Disk disk() {
    return disk;
  }

  DiskLedger ledger() {
    return ledger;
  }

  /**
   * Overwrites one byte of a file that holds no data, syncs it, and reads it from the disk. Then it
   * tries the calls that change a folder. Blocks.
   */
  void syncProbe() {
    Path file = config.data().resolve("probe");
    long startNanos = System.nanoTime();
    prober = Thread.currentThread();
    try (var _ = DiskCalls.begin();
        var probe =
            FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.READ)) {
      FileIo.write(probe, ByteBuffer.allocate(1));
      try {
        FileIo.sync(probe, true);
      } catch (IOException failure) {
        throw FatalExit.because("the disk failed a sync", failure);
      }
      PageCache.evict(file);
      readBack(probe);
      probeNames();
      int seconds = (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
      probeSeconds = Math.min(seconds, lastProbeSeconds);
      lastProbeSeconds = seconds;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      probedNanos = System.nanoTime();
    }
  }

  /** Only the time of these calls counts. They may fail on a disk that is merely full. */
  private void probeNames() {
    Path first = config.data().resolve("probe-1" + DurableFiles.TEMPORARY_SUFFIX);
    Path second = config.data().resolve("probe-2" + DurableFiles.TEMPORARY_SUFFIX);
    try {
      Files.write(first, new byte[0]);
      Files.delete(Files.move(first, second, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException _) {
      // The next probe replaces what is left.
    }
  }

  /** Any thread may call. */
  long millisSinceProbe() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - probedNanos);
  }

  /** Whether that thread runs the probes. Any thread may call. */
  boolean isProber(Thread thread) {
    return thread.equals(prober);
  }

  /** How long the quicker of the last two probes took. Any thread may call. */
  int probeSeconds() {
    return probeSeconds;
  }

  /** Whether the probe's last read failed. Its byte was just written, so that is no bad sector. */
  boolean isUnreadable() {
    return isUnreadable;
  }

  private void readBack(FileChannel probe) throws IOException {
    try {
      FileIo.read(probe, 0, ByteBuffer.allocate(1));
      isUnreadable = false;
    } catch (IOException failure) {
      isUnreadable = true;
      throw failure;
    }
  }

  /**
   * The last process may have been killed between giving a file its name and syncing that. This one
   * would rely on the file, and a power cut could still take it back.
   */
  private static void syncNames(Path data) throws IOException {
    try (Stream<Path> children = Files.list(data)) {
      // A volume's own lost+found is not readable.
      children
          .filter(child -> Files.isDirectory(child) && Files.isReadable(child))
          .forEach(DurableFiles::syncTree);
    }
    Path parent = data.toAbsolutePath().getParent();
    if (parent != null && Files.isReadable(parent)) {
      DurableFiles.syncDirectory(parent);
    }
  }

  private void claim(Path file) throws IOException {
    var own = new DataFolderIdentity(config.cluster(), config.id());
    if (!Files.exists(file)) {
      own.write(file);
      return;
    }
    DataFolderIdentity found;
    try {
      found = DataFolderIdentity.read(file);
    } catch (NewerFormatException sound) {
      throw sound;
    } catch (UncheckedIOException failure) {
      throw new StartupException(
          "Cannot read %s, which says whose folder this is. Check the disk. If this is node %d's own folder, remove that file, and start the node again."
              .formatted(file, config.id()));
    }
    if (!found.equals(own)) {
      throw new StartupException(
          "The folder "
              + config.data()
              + " belongs to node "
              + found.node()
              + " of the cluster "
              + found.cluster()
              + ": give this node its own folder, or an empty one.");
    }
    // The identity is rewritten in this release's version, so that an older release refuses the
    // folder from now on.
    own.write(file);
  }

  /**
   * A cut needs room for a second forest, which counts as used. A disk is full a margin before that
   * room is all that is left: the margin is for stages that are retiring, and a segment or two. It
   * is at most a tenth of the disk, so that the warning and aging come first on a small disk too.
   */
  static NodeReport.Disk measure(File folder, NodeConfig config) {
    return measure(folder, config, Forests.of(config, List.of()));
  }

  private static NodeReport.Disk measure(File folder, NodeConfig config, Forests forests) {
    long size = askAgainIfZero(folder::getTotalSpace);
    if (size == 0) {
      requireWorkingDisk(config.data());
      return UNMEASURED;
    }
    long free = askAgainIfZero(folder::getUsableSpace);
    // A cut may pass disk-limit, since one that was lowered could otherwise never be met.
    long unused = free;
    long unallocated = askAgainIfZero(folder::getFreeSpace);
    // As df has it: blocks that the file system holds back count as neither used nor free.
    long total = Math.max(1, size - unallocated + free);
    if (config.diskLimitBytes() < total) {
      total = config.diskLimitBytes();
      free = Math.min(free, total - FolderSize.upTo(folder, Long.MAX_VALUE));
    }
    double highestFill = hasRoomForBacklog(free, forests.main()) ? Math.nextDown(1.0) : 1;
    free -= forests.reserve();
    long margin =
        Math.min(
            total / MARGINS_PER_DISK,
            MIN_RESERVE_BYTES + MARGIN_STAGES * config.budget().stageBytes());

    return new NodeReport.Disk(
        Math.clamp(1 - (double) free / total, 0, highestFill),
        free < margin,
        free,
        margin,
        unused,
        0,
        List.of(),
        forests.otherViewBytes());
  }

  private DiskLedger.Limits measureLimits() {
    Forests forests = Forests.of(config, ledger.reservedViews());
    NodeReport.Disk measured = measure(folder, config, forests);
    disk = measured.withLedger(ledger.backgroundBytes(), ballast.isReleased());
    return measured.equals(UNMEASURED)
        ? DiskLedger.Limits.NONE
        : new DiskLedger.Limits(
            measured.freeBytes(),
            measured.marginBytes(),
            forests.main().lasting(),
            roomForBuild(measured, forests));
  }

  /**
   * A build gets the reserve, and free room until the disk is one more margin from being full. A
   * forest that is all in memory has no reserve, so a quarter of the margin is always allowed.
   */
  private static long roomForBuild(NodeReport.Disk disk, Forests forests) {
    return Math.max(
        forests.reserve() + Math.max(0, disk.freeBytes() - 2 * disk.marginBytes()),
        disk.marginBytes() / 4 - forests.main().building());
  }

  /**
   * A start drops the shards' unfinished segments, and their logs then write them again. The
   * ballast must not come back into that room meanwhile.
   */
  private void resizeBallast(boolean mayBeReplaying) {
    long owedBytes =
        mayBeReplaying && ballast.isReleased()
            ? Math.max(0, bytesAtFullStart - FolderSize.upTo(folder, bytesAtFullStart))
            : 0;
    long folderBytes = FolderSize.upTo(folder, BallastFile.LARGE_FOLDER_BYTES);
    long wanted = ballast.wantedBytes(folderBytes + owedBytes, disk.marginBytes());
    long more = wanted - ballast.bytes();
    if (more != 0) {
      ledger
          .tryReserveForBallast(Math.max(0, more) + owedBytes)
          .ifPresent(
              room -> {
                try (room) {
                  ballast.resize(wanted);
                }
              });
    }
  }

  /**
   * The serving forest stops growing at a fill of 1. Version 0.2.0 reserved only 1.25 times the
   * forest, so the links that it acknowledged may need the rest of the reserve, unless a job does.
   */
  private static boolean hasRoomForBacklog(long free, ForestSize forest) {
    return forest.generations() == 1 && free > forest.lasting() * 5 / 4;
  }

  /** A File gives 0 if it fails, and a disk that passed for full would refuse links. */
  private static long askAgainIfZero(LongSupplier bytes) {
    long first = bytes.getAsLong();
    return first == 0 ? bytes.getAsLong() : first;
  }

  /** A size of 0 stands for any failure, but some file systems truly give none. */
  private static void requireWorkingDisk(Path data) {
    try {
      Files.getFileStore(data).getTotalSpace();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
