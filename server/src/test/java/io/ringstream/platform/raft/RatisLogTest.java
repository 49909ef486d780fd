package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis itself, as the only member of its group, on a network where nobody ever replies. */
@Timeout(60)
class RatisLogTest {
  private final ManualRpc peers = new ManualRpc();
  private Path folder;
  private ReplicatedLog<Integer> log;

  @BeforeEach
  void lead(@TempDir Path parent) throws InterruptedException {
    folder = parent.resolve("log");
    open();
  }

  private void open() throws InterruptedException {
    var logs = new RatisLogFactory(new LoopRpc(peers, new ManualEventLoop()), false);
    log = logs.open(0, folder, List.of(0), RecoveryEpoch.FIRST, 4 << 20, new Forgetful());
    while (!log.isLeader() || log.members().isEmpty()) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void aLeaderThatWaitsForANewcomerDoesNotSayThatTheMembersAreSettled() {
    assertThat(log.members()).containsExactly(0);

    log.reconfigure(List.of(0, 1), false);

    assertThat(log.members()).isEmpty();
  }

  @Test
  void aScrubRepairsAFlippedBitInAnyByteOfTheMembers() throws IOException {
    append(3, 1_000);
    Path file = RaftLogVerifier.foldersIn(folder).getFirst().resolve(RaftLogVerifier.MEMBERS);
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) (1 << (at % 8));
      Files.write(file, damaged);

      log.scrub();

      assertThat(Files.readAllBytes(file)).as("byte %d", at).isEqualTo(sound);
    }
  }

  @Test
  void aScrubFindsNoDamageInFilesThatAreWrittenClosedAndTrimmedAsItReads() {
    var writing = CompletableFuture.runAsync(() -> append(1_000, 20_000));

    while (!writing.isDone()) {
      log.scrub();
    }

    writing.join();
    assertThat(peers.waiting(AppendErasure.class)).isEmpty();
  }

  @ParameterizedTest(name = "at byte {0}")
  @ValueSource(ints = {1_500, 60_000})
  void aScrubFindsDamageInTheOpenFileBeforeAndAfterItsLastEntry(int offset) throws IOException {
    append(3, 1_000);
    Path open = RaftLogVerifier.foldersIn(folder).getFirst().resolve("current/log_inprogress_0");
    try (var file = FileChannel.open(open, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap(new byte[] {1}), offset);
    }

    log.scrub();

    assertThat(peers.waiting(AppendErasure.class)).hasSize(1);
  }

  @Test
  void aScrubFindsThatTheOpenFileIsCutShort() throws IOException {
    append(3, 1_000);
    Path open = RaftLogVerifier.foldersIn(folder).getFirst().resolve("current/log_inprogress_0");
    try (var file = FileChannel.open(open, StandardOpenOption.WRITE)) {
      file.truncate(1_500);
      // Only the log itself can tell that a file which ends between two entries is too short.
      file.truncate(LogFile.read(open).soundBytes());
    }

    log.scrub();

    assertThat(peers.waiting(AppendErasure.class)).hasSize(1);
  }

  @Test
  void aScrubFindsAFlippedBitInTheVote() throws IOException {
    append(3, 1_000);
    Path vote = RaftLogVerifier.foldersIn(folder).getFirst().resolve(RaftLogVerifier.VOTE);
    byte[] sound = Files.readAllBytes(vote);
    byte[] damaged = sound.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(vote, damaged);

    log.scrub();

    assertThat(Files.readAllBytes(vote)).isEqualTo(sound);
  }

  @Test
  void checkFindsThatTheMarkIsCutShort() throws IOException {
    append(3, 1_000);
    Path own = RaftLogVerifier.foldersIn(folder).getFirst();
    try (var mark = FileChannel.open(own.resolve(SyncMark.FILE), StandardOpenOption.WRITE)) {
      mark.truncate(mark.size() - 3);
    }

    assertThat(LogRecovery.plan(own, true).repairable()).isNotEmpty();
  }

  @Test
  void aFileThatHasJustBeenCreatedIsSoundAndStays(@TempDir Path elsewhere) throws IOException {
    Path empty = Files.createFile(elsewhere.resolve("log_inprogress_7"));

    RaftLogVerifier.checkEntries(empty);

    assertThat(empty).exists();
  }

  /** As after a crash between taking in a leader's snapshot and trimming the log. */
  @Test
  void aLogThatEndsBeforeItsSnapshotGoesOnFromTheSnapshot() throws Exception {
    append(3, 1_000);
    Path entries = RaftLogVerifier.foldersIn(folder).getFirst().resolve(RaftLogVerifier.ENTRIES);
    byte[] early = Files.readAllBytes(entries.resolve("log_inprogress_0"));
    Path mark = entries.resolveSibling(SyncMark.FILE);
    byte[] earlyMark = Files.readAllBytes(mark);
    append(300, 20_000);
    log.close();
    Files.write(mark, earlyMark);
    try (Stream<Path> files = Files.list(entries)) {
      files.filter(RaftLogVerifier::holdsEntries).forEach(DurableFiles::deleteTree);
    }
    Files.write(entries.resolve("log_inprogress_0"), early);

    open();

    assertThat(log.append(new byte[7]).join()).isEqualTo(7);
  }

  @Test
  void aLogThatGoesBeyondItsSnapshotKeepsItsOpenFile() throws IOException {
    Path own = closeWithAnOpenFileThatSpansTheSnapshot();
    List<Path> before = filesOfEntries(own);

    RaftLogVerifier.dropOvertakenFiles(folder);

    assertThat(filesOfEntries(own)).isEqualTo(before);
  }

  @Test
  void entriesThatPassTheSnapshotInAnotherTermGoOnceTheSnapshotIsSynced() throws Exception {
    Path own = closeWithAnOpenFileThatSpansTheSnapshot();
    Path snapshot =
        snapshotIn(own).resolveSibling("snapshot.99_" + numberAtTheEndOf(snapshotIn(own)));
    Files.move(snapshotIn(own), snapshot);

    List<String> synced = Syncs.below(own, () -> RaftLogVerifier.dropOvertakenFiles(folder));

    assertThat(filesOfEntries(own)).isEmpty();
    assertThat(synced).startsWith(own.relativize(snapshot).toString());
  }

  /** As earlier versions left it: a deposed leader's entries, and then the true leader's. */
  @Test
  void entriesThatFollowTheSnapshotStayWhenThoseBeforeThemGo() throws Exception {
    Path own = closeWithAnOpenFileThatSpansTheSnapshot();
    open();
    append(3, 1_000);
    log.close();
    Path later = filesOfEntries(own).getLast();
    long first = numberAtTheEndOf(later);
    Files.move(snapshotIn(own), snapshotIn(own).resolveSibling("snapshot.2_" + (first - 1)));

    RaftLogVerifier.dropOvertakenFiles(folder);

    assertThat(filesOfEntries(own)).containsExactly(later);
  }

  /** A peer's call syncs the folder last of all, and a test has no way to hold it just before. */
  @Test
  void aCallThatOutlastsItsLogIsInDoubtAndIsNotTakenForAFailedDisk()
      throws ReflectiveOperationException {
    Field field = RatisLog.class.getDeclaredField("machine");
    field.setAccessible(true);
    var machine = (RatisStateMachine<?>) field.get(log);

    log.close();
    DurableFiles.deleteTree(folder);

    assertThatThrownBy(machine::syncLogFolder)
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.kind()).isEqualTo(RpcException.Kind.UNKNOWN));
  }

  private Path closeWithAnOpenFileThatSpansTheSnapshot() throws IOException {
    Path own = RaftLogVerifier.foldersIn(folder).getFirst();
    // An entry is confirmed only after the snapshot that it sets off.
    while (own.resolve(RaftLogVerifier.SNAPSHOTS).toFile().list().length == 0) {
      append(1, 20_000);
    }
    append(3, 1_000);
    log.close();
    assertThat(numberAtTheEndOf(filesOfEntries(own).getLast()))
        .as("the first entry of the open file")
        .isLessThan(numberAtTheEndOf(snapshotIn(own)));
    return own;
  }

  /** The open file comes last. */
  private static List<Path> filesOfEntries(Path own) throws IOException {
    try (Stream<Path> files = Files.list(own.resolve(RaftLogVerifier.ENTRIES))) {
      return files.filter(RaftLogVerifier::holdsEntries).sorted().toList();
    }
  }

  private static Path snapshotIn(Path own) throws IOException {
    try (Stream<Path> files = Files.list(own.resolve(RaftLogVerifier.SNAPSHOTS))) {
      return files.filter(RaftLogVerifier::isSnapshot).findAny().orElseThrow();
    }
  }

  private static long numberAtTheEndOf(Path file) {
    return Long.parseLong(file.toString().replaceAll(".*_", ""));
  }

  private void append(int entries, int bytes) {
    for (int i = 0; i < entries; i++) {
      log.append(new byte[bytes]).join();
    }
  }

  private static final class Forgetful implements ReplicatedStateMachine<Integer> {
    @Override
    public Integer apply(byte[] entry) {
      return entry.length;
    }

    @Override
    public boolean canSnapshot() {
      return true;
    }

    @Override
    public byte[] snapshot() {
      return new byte[0];
    }

    @Override
    public void open(byte @Nullable [] snapshot) {}

    @Override
    public void jumpTo(byte[] snapshot) {}
  }
}
