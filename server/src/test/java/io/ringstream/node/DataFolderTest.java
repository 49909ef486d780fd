package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.CoreBudget;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FolderSize;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.Syncs;
import java.io.File;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  @Test
  void aDiskThatCannotBeMeasuredStopsTheNodeAndDoesNotPassForFull(@TempDir Path disk) {
    Path data = disk.resolve("data");
    var loop = new ManualEventLoop();
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    var folder = new DataFolder(config, loop);
    loop.runFor(0);
    assertThat(folder.disk().fill()).isLessThan(1);

    DurableFiles.deleteTree(data);

    assertThatThrownBy(() -> loop.runFor(1_000)).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void namesThatTheLastProcessMayNotHaveSyncedAreSyncedAtTheStart(@TempDir Path data)
      throws Exception {
    Files.createDirectories(data.resolve("forest/1/0"));
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);

    assertThat(Syncs.below(data, () -> new DataFolder(config, new ManualEventLoop())))
        .contains("", "forest", "forest/1", "forest/1/0");
  }

  @Test
  void aStartWithoutAFreeByteDeletesTheBallastAndOnlyPurgesUntilItFitsAgain(@TempDir Path data)
      throws Exception {
    Path ballast = Files.write(data.resolve("disk-ballast"), new byte[4 << 20]);
    Files.write(data.resolve("links"), new byte[16 << 20]);
    var disk = new SmallDisk(data);
    disk.foreignBytes = 80 << 20;
    var loop = new ManualEventLoop();

    var folder = new DataFolder(limitedTo(Long.MAX_VALUE, data), disk, loop);
    loop.runFor(2_000);

    assertThat(ballast).doesNotExist();
    assertThat(folder.disk().full()).isTrue();
    assertThat(folder.ledger().tryReserve(Priority.JOURNAL, 1)).isEmpty();
    assertThat(folder.ledger().availableBytes(Priority.PURGE)).isGreaterThan(3 << 20);

    disk.foreignBytes = 0;
    loop.runFor(2_000);

    assertThat(ballast).hasSize(4 << 20);
    assertThat(folder.disk().full()).isFalse();
    assertThat(folder.ledger().tryReserve(Priority.JOURNAL, 1)).isPresent();
  }

  @Test
  void theBallastLeavesALogTheRoomThatItsReplayNeeds(@TempDir Path data) throws Exception {
    Path ballast = Files.write(data.resolve("disk-ballast"), new byte[4 << 20]);
    Path unfinished = Files.write(data.resolve("links"), new byte[16 << 20]);
    var disk = new SmallDisk(data);
    disk.foreignBytes = 80 << 20;
    var loop = new ManualEventLoop();
    var folder = new DataFolder(limitedTo(Long.MAX_VALUE, data), disk, loop);

    Files.delete(unfinished);
    loop.runFor(5_000);

    assertThat(ballast).doesNotExist();
    assertThat(folder.disk().full()).isTrue();
  }

  @Test
  void theBallastStartsSmallAndGrowsWithTheDataToATwentiethOfTheDisk(@TempDir Path data)
      throws Exception {
    var loop = new ManualEventLoop();
    new DataFolder(limitedTo(Long.MAX_VALUE, data), new SmallDisk(data), loop);
    loop.runFor(1_000);
    assertThat(data.resolve("disk-ballast")).hasSize(1 << 20);

    Files.write(data.resolve("links"), new byte[30 << 20]);
    loop.runFor(1_000);

    assertThat(data.resolve("disk-ballast")).hasSize(5 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFailedReadingDoesNotMakeADiskFuller(int failing, @TempDir Path data) {
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);

    assertThat(DataFolder.measure(new HalfFull(failing), config))
        .extracting(NodeReport.Disk::fill, NodeReport.Disk::full, NodeReport.Disk::freeBytes)
        .containsExactly(0.5, false, HalfFull.SIZE / 2);
  }

  /** A merge late in a build has its inputs and its output on the disk at once. */
  @Test
  void theReserveHoldsASecondForestTwice(@TempDir Path data) throws Exception {
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    Files.write(
        Files.createDirectories(data.resolve("forest/1/0")).resolve("0-4.run"), new byte[1 << 20]);

    assertThat(DataFolder.measure(new HalfFull(-1), config).freeBytes())
        .isEqualTo(HalfFull.SIZE / 2 - (2 << 20));
  }

  /** A disk that only looked fuller would refuse links. */
  @ParameterizedTest
  @ValueSource(
      strings = {"1/0/0-16.run.merge.tmp", "1/0/0-16.run", "2/0/0-16.run.merge.tmp", "2/0/0-4.run"})
  void mergesAndJobsTakeTheirRoomFromTheReserve(String written, @TempDir Path data)
      throws Exception {
    for (String file : List.of("1/0/0-4.run", "1/0/4-8.run", "1/0/0-1.stage")) {
      Files.createDirectories(data.resolve("forest/" + file).getParent());
      Files.write(data.resolve("forest/" + file), new byte[1 << 20]);
    }
    NodeConfig config = limitedTo(20 << 20, data);
    long atRest = DataFolder.measure(data.toFile(), config).freeBytes();

    Files.createDirectories(data.resolve("forest/" + written).getParent());
    Files.write(data.resolve("forest/" + written), new byte[2 << 20]);

    assertThat(DataFolder.measure(data.toFile(), config).freeBytes())
        .isEqualTo(atRest)
        .isEqualTo(11 << 20);
  }

  @Test
  void theFilesOfViewsAreMeasuredApart(@TempDir Path data) throws Exception {
    for (String file :
        List.of(
            "forest/1/0/0-4.run",
            "forest/1000000000002/0/0-4.run",
            "stages/1000000000002-5.journal",
            "build/1000000000003/spill")) {
      Files.createDirectories(data.resolve(file).getParent());
      Files.write(data.resolve(file), new byte[1 << 20]);
    }

    NodeReport.Disk disk = DataFolder.measure(data.toFile(), limitedTo(24 << 20, data));

    assertThat(disk.viewBytes()).isEqualTo(3 << 20);
  }

  @Test
  void aBuildTakesTheReserveAndStopsAMarginBeforeTheDiskIsFull(@TempDir Path data)
      throws Exception {
    Files.write(
        Files.createDirectories(data.resolve("forest/1/0")).resolve("0-4.run"), new byte[2 << 20]);
    Path spill = Files.createDirectories(data.resolve("build/2")).resolve("spill");
    var loop = new ManualEventLoop();
    var folder = new DataFolder(limitedTo(20 << 20, data), loop);
    loop.runFor(1_000);
    NodeReport.Disk atRest = folder.disk();

    Files.write(spill, new byte[4 << 20]);
    loop.runFor(1_000);
    assertThat(folder.disk().fill()).isEqualTo(atRest.fill());

    Files.write(spill, new byte[(4 << 20) + (int) folder.ledger().availableBytes(Priority.BUILD)]);
    loop.runFor(1_000);
    assertThat(folder.disk().freeBytes()).isEqualTo(2 * atRest.marginBytes());
    assertThat(folder.ledger().tryReserve(Priority.BUILD, 1)).isEmpty();
  }

  /** A stage's journal and export take three times its memory, and nothing counts them ahead. */
  @Test
  void theMarginOfASmallDiskHoldsTheStagesOfItsNode(@TempDir Path data) {
    NodeConfig config = limitedTo(1024 * MemoryBudget.MIB, data);

    assertThat(DataFolder.measure(new HalfFull(-1), config).marginBytes())
        .isGreaterThanOrEqualTo(3 * MemoryBudget.STAGES_PER_NODE * DataFolder.stageBytes(config));
  }

  /** The serving forest stops growing on a disk that has only its reserve. */
  @Test
  void roomThatAnEarlierReleaseCountedOnIsStillThere(@TempDir Path data) throws Exception {
    Files.write(
        Files.createDirectories(data.resolve("forest/1/0")).resolve("0-4.run"), new byte[4 << 20]);

    NodeReport.Disk disk = DataFolder.measure(data.toFile(), limitedTo(10 << 20, data));

    assertThat(disk.hasOnlyItsReserve()).isFalse();
    assertThat(disk.full()).isTrue();
    assertThat(DataFolder.measure(data.toFile(), limitedTo(9 << 20, data)).hasOnlyItsReserve())
        .isTrue();
  }

  @Test
  void aJobHasTheWholeReserve(@TempDir Path data) throws Exception {
    Files.write(
        Files.createDirectories(data.resolve("forest/1/0")).resolve("0-4.run"), new byte[4 << 20]);
    Files.createDirectories(data.resolve("forest/2/0"));

    assertThat(DataFolder.measure(data.toFile(), limitedTo(10 << 20, data)).hasOnlyItsReserve())
        .isTrue();
  }

  private static NodeConfig limitedTo(long bytes, Path data) {
    return new NodeConfig(
        Path.of("node.conf"),
        "c",
        0,
        TestMetadata.members(1),
        "",
        "127.0.0.1",
        data,
        MemoryBudget.of(MemoryBudget.MIN_TOTAL_BYTES, Long.MAX_VALUE),
        new CoreBudget(1),
        Duration.ZERO,
        Duration.ZERO,
        null,
        bytes,
        DiskTrust.Stated.NOTHING,
        new SecurityConfig(null, null, false, null));
  }

  /** A disk of 100 MiB, which holds that folder and another program's files. */
  @SuppressWarnings("serial")
  private static final class SmallDisk extends File {
    long foreignBytes;

    SmallDisk(Path data) {
      super(data.toString());
    }

    @Override
    public long getTotalSpace() {
      return 100 << 20;
    }

    @Override
    public long getFreeSpace() {
      return Math.max(0, getTotalSpace() - foreignBytes - FolderSize.upTo(this, Long.MAX_VALUE));
    }

    @Override
    public long getUsableSpace() {
      return getFreeSpace();
    }
  }

  @SuppressWarnings("serial")
  private static final class HalfFull extends File {
    private static final long SIZE = 1L << 40;

    private int callsBeforeFailure;

    HalfFull(int callsBeforeFailure) {
      super("half-full");
      this.callsBeforeFailure = callsBeforeFailure;
    }

    @Override
    public long getTotalSpace() {
      return give(SIZE);
    }

    @Override
    public long getFreeSpace() {
      return give(SIZE / 2);
    }

    @Override
    public long getUsableSpace() {
      return give(SIZE / 2);
    }

    private long give(long bytes) {
      return callsBeforeFailure-- == 0 ? 0 : bytes;
    }
  }
}
