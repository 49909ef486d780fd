package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.KnownBug;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftMessages.GetTermAndConfig;
import io.ringstream.platform.raft.RejoinGuard.TermAndConfig;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The files that crashes and damage leave, opened with Ratis itself. */
@Timeout(120)
class LogRecoveryTest {
  private static final int PAGE = 4096;
  private static final int SECTOR = 512;
  private static final String FIRST = "a".repeat(1_000);
  private static final String LAST = "z".repeat(3 * PAGE);
  private static final List<Integer> ALONE = List.of(0);
  private static final List<Integer> THREE = List.of(0, 1, 2);

  @TempDir private Path replica;
  private ReplicatedLog<String> log;
  private Path own;
  private Path open;
  private byte[] markBeforeLast;
  private int startOfLast;

  /** What is left of the last entry, which spans four pages. */
  enum Tear {
    LAST_PAGE_IS_MISSING,
    FIRST_PAGE_IS_MISSING,
    MIDDLE_PAGE_IS_MISSING,
    FILE_ENDS_EARLY;

    byte[] of(byte[] file, int start) {
      switch (this) {
        case LAST_PAGE_IS_MISSING -> Arrays.fill(file, 3 * PAGE, 4 * PAGE, (byte) 0);
        case FIRST_PAGE_IS_MISSING -> Arrays.fill(file, start, PAGE, (byte) 0);
        case MIDDLE_PAGE_IS_MISSING -> Arrays.fill(file, PAGE, 2 * PAGE, (byte) 0);
        case FILE_ENDS_EARLY -> {
          return Arrays.copyOf(file, 2 * PAGE);
        }
      }
      return file;
    }
  }

  @BeforeEach
  void writeTwoEntries() throws Exception {
    lead(Long.MAX_VALUE);
    append(FIRST);
    own = RaftLogVerifier.foldersIn(replica.resolve("log")).getFirst();
    open = own.resolve("current/log_inprogress_0");
    startOfLast = LogFile.read(open).soundBytes();
    markBeforeLast = Files.readAllBytes(own.resolve(SyncMark.FILE));
    append(LAST);
    log.close();
    change(open, bytes -> Arrays.copyOf(bytes, 16 * PAGE));
  }

  @AfterEach
  void close() {
    log.close();
  }

  @ParameterizedTest
  @EnumSource
  void anEntryWhoseWriteWasInterruptedIsCutOff(Tear tear) throws Exception {
    Files.write(own.resolve(SyncMark.FILE), markBeforeLast);
    change(open, bytes -> tear.of(bytes, startOfLast));

    assertThat(LogRecovery.plan(own, true).repairable()).isEmpty();
    assertThat(textAfterARestart()).isEqualTo(FIRST);
  }

  @ParameterizedTest
  @EnumSource
  void soItIsInAFolderOfAnEarlierRelease(Tear tear) throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, bytes -> tear.of(bytes, startOfLast));

    assertThat(textAfterARestart()).isEqualTo(FIRST);
  }

  @Test
  void snapshotsThatWereNeverInstalledAreDeleted() throws Exception {
    Path received = Files.createDirectories(own.resolve("tmp/snapshot-1"));

    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST);
    assertThat(received).doesNotExist();
  }

  @Test
  void aMemberWithATornEntryKeepsTheOthers() throws Exception {
    Files.write(own.resolve(SyncMark.FILE), markBeforeLast);
    change(open, bytes -> Tear.LAST_PAGE_IS_MISSING.of(bytes, startOfLast));

    log = open(THREE, new Text(), Long.MAX_VALUE);

    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource
  void theSameBytesAreDamageIfTheEntryWasSynced(Tear tear) throws Exception {
    change(open, bytes -> tear.of(bytes, startOfLast));

    assertRefusedAndUntouched();
  }

  @Test
  void aSyncedEntryThatIsGoneWithoutATraceIsDamage() throws Exception {
    change(open, bytes -> Arrays.copyOf(bytes, startOfLast));

    assertRefusedAndUntouched();
  }

  @Test
  void withoutAMarkNoFlippedBitPassesForATornEntry() throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    byte[] sound = Files.readAllBytes(open);
    int end = LogFile.read(open).soundBytes();
    for (int at = 0; at < end; at += at < startOfLast + 64 || at > end - 600 ? 1 : 499) {
      for (int bit = 0; bit < Byte.SIZE; bit += at < 16 || Math.abs(at - startOfLast) < 4 ? 1 : 8) {
        byte[] flipped = sound.clone();
        flipped[at] ^= (byte) (1 << bit);
        Files.write(open, flipped);
        assertThatThrownBy(() -> LogRecovery.plan(own, true), "byte %d, bit %d", at, bit)
            .isInstanceOf(CorruptFileException.class);
      }
    }
  }

  @Test
  void withoutAMarkALostSectorBeforeASoundEntryIsDamageToASoleMember() throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, LogRecoveryTest::withoutSecondSector);

    assertRefusedAndUntouched();
  }

  /** These are the very bytes of a write that was interrupted, so only the operator can know. */
  @ParameterizedTest
  @EnumSource
  void withoutAMarkOrAWitnessAnIncompleteLastEntryNeedsTheOperatorsWord(Tear tear)
      throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, bytes -> tear.of(bytes, startOfLast));
    byte[] before = Files.readAllBytes(open);

    assertThatThrownBy(() -> openWithoutAWitness(false)).hasMessageContaining("trust-disk");
    assertThat(open).hasBinaryContent(before);

    openWithoutAWitness(true);
    assertThat(append("")).isEqualTo(FIRST);
  }

  @Test
  void withoutAMarkNoLostSectorGoesUnnoticed() throws Exception {
    endWithASectorOfItsOwn();
    Files.delete(own.resolve(SyncMark.FILE));
    assertThat(isNoticed()).isFalse();

    for (Path file : RaftLogVerifier.filesOfEntries(own)) {
      byte[] sound = Files.readAllBytes(file);
      int end = LogFile.read(file).soundBytes();
      for (int from = 0; from < end; from += SECTOR) {
        byte[] damaged = sound.clone();
        Arrays.fill(damaged, from, Math.min(from + SECTOR, sound.length), (byte) 0);
        Files.write(file, damaged);
        assertThat(isNoticed()).as("%s at %d", file.getFileName(), from).isTrue();
      }
      Files.write(file, sound);
    }
  }

  @Test
  void withoutAMarkALostSectorThatHeldAWholeFileNeedsTheOperatorsWord() throws Exception {
    textAfterARestart();
    append("hold");
    log.close();
    Files.delete(own.resolve(SyncMark.FILE));
    Path newest = RaftLogVerifier.filesOfEntries(own).getLast();
    assertThat(LogFile.read(newest).soundBytes()).isLessThan(SECTOR);
    Files.write(newest, new byte[16 * PAGE]);

    assertThatThrownBy(() -> openWithoutAWitness(false)).hasMessageContaining("trust-disk");

    openWithoutAWitness(true);
    assertThat(append("")).isEqualTo(FIRST + LAST);
  }

  @Test
  void aLogThatEndsWithASectorIsSoundIfItHasAMarkOrItsFileEndsThere() throws Exception {
    fillASector();
    log.close();
    Path newest = RaftLogVerifier.filesOfEntries(own).getLast();
    change(newest, bytes -> Arrays.copyOf(bytes, 16 * PAGE));
    assertThat(isNoticed()).isFalse();

    Files.delete(own.resolve(SyncMark.FILE));
    change(newest, bytes -> Arrays.copyOf(bytes, 2 * SECTOR));
    assertThat(isNoticed()).isFalse();
  }

  /** No lost sector leaves these bytes, since it would have taken a part of the first entry too. */
  @Test
  void withoutAMarkALogThatEndsWithinASectorOpens() throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, bytes -> Arrays.copyOf(Arrays.copyOf(bytes, startOfLast), bytes.length));

    openWithoutAWitness(false);

    assertThat(append("")).isEqualTo(FIRST);
  }

  @Test
  @ExpectedToFail(
      value = "a log of 0.1 or 0.2.0 can lose its last entry if a sector's earlier bytes return",
      withExceptions = KnownBug.class)
  void withoutAMarkTheLossOfTheWholeLastEntryIsSuspected() throws IOException {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, bytes -> Arrays.copyOf(Arrays.copyOf(bytes, startOfLast), bytes.length));
    LogRecovery recovery = LogRecovery.plan(own, true);

    KnownBug.showsIn(() -> assertThat(recovery.mayHaveLostItsLastEntry()).isTrue());
  }

  private void endWithASectorOfItsOwn() throws Exception {
    fillASector();
    append("hold");
    log.close();
    change(RaftLogVerifier.filesOfEntries(own).getLast(), bytes -> Arrays.copyOf(bytes, 16 * PAGE));
  }

  /** Begins a new file, and ends its second sector with an entry. */
  private void fillASector() throws Exception {
    textAfterARestart();
    Path newest = RaftLogVerifier.filesOfEntries(own).getLast();
    int before = LogFile.read(newest).soundBytes();
    append("b".repeat(130));
    int after = LogFile.read(newest).soundBytes();
    append("c".repeat(2 * SECTOR - after - (after - before - 130)));
    assertThat(LogFile.read(newest).soundBytes()).isEqualTo(2 * SECTOR);
  }

  private boolean isNoticed() throws IOException {
    try {
      return LogRecovery.plan(own, true).mayHaveLostItsLastEntry();
    } catch (CorruptFileException _) {
      return true;
    }
  }

  private void openWithoutAWitness(boolean trustDisk) {
    log =
        new RatisLogFactory(new LoopRpc(new ManualRpc(), new ManualEventLoop()), trustDisk)
            .open(0, replica.resolve("log"), ALONE, RecoveryEpoch.ONLY, Long.MAX_VALUE, new Text());
  }

  /** It may have been sent both entries at once. */
  @Test
  void anyOtherMemberKeepsACopyOfWhatItCutsOffThen() throws Exception {
    Files.delete(own.resolve(SyncMark.FILE));
    change(open, LogRecoveryTest::withoutSecondSector);
    byte[] before = Files.readAllBytes(open);

    log = open(THREE, new Text(), Long.MAX_VALUE);

    assertThat(RaftLogVerifier.list(replica.resolve(RaftReplicaHandle.ASIDE)))
        .singleElement()
        .satisfies(copy -> assertThat(copy).hasBinaryContent(before));
  }

  @Test
  void aLogOfOneMemberIsSetAsideOnceItsGroupHasGrown() {
    assertThat(take(true, List.of(Set.of(0)), false)).isTrue();

    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).exists();
  }

  @Test
  void whileItsMembersChangeItStaysClosedUntilAnotherLogShowsThatTheGroupHasGrown() {
    assertThat(take(false, List.of(Set.of(0, 1), Set.of(0)), false)).isFalse();
    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();

    assertThat(take(false, List.of(Set.of(0, 1)), false)).isTrue();
    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).exists();
  }

  @Test
  void orUntilTheOperatorVouchesForIt() {
    assertThat(take(false, List.of(Set.of(0)), true)).isTrue();

    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();
  }

  /** Returns whether a log was opened. The other members' logs name those lists. */
  private boolean take(boolean settled, List<Set<Integer>> theirs, boolean trustDisk) {
    var others =
        new InProcessRpc(0, new ConcurrentHashMap<>()) {
          @Override
          @SuppressWarnings("unchecked") // Nothing else is answered.
          public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long millis) {
            return request instanceof GetTermAndConfig
                ? CompletableFuture.completedFuture((R) new TermAndConfig(2, 9, theirs, false))
                : new CompletableFuture<>();
          }
        };
    var loop = new ManualEventLoop();
    var logs = new RatisLogFactory(new LoopRpc(others, new ManualEventLoop()), trustDisk);
    var handle = new RaftReplicaHandle<>(0, replica, Long.MAX_VALUE, logs, loop, Text::new);
    handle.take(THREE, List.of(), settled, RecoveryEpoch.ONLY);
    loop.runFor(0);
    handle.taken().ifPresent(taken -> log = taken.log());
    return handle.taken().isPresent();
  }

  @Test
  void provenDamageSetsAMembersLogAside() throws Exception {
    change(open, bytes -> Tear.LAST_PAGE_IS_MISSING.of(bytes, startOfLast));

    log = open(THREE, new Text(), Long.MAX_VALUE);

    assertThat(replica.resolve(RaftReplicaHandle.ASIDE).resolve("0-log")).isNotEmptyDirectory();
  }

  @Test
  void noOtherFailureDoes() throws Exception {
    var failing = new Text();
    failing.failure = new UncheckedIOException(new IOException("a sync failed"));

    assertThatThrownBy(() -> open(THREE, failing, Long.MAX_VALUE))
        .hasRootCauseMessage("a sync failed");

    assertThat(replica.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();
    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST);
  }

  @Test
  void anEntryThatAnEarlierProcessMayNotHaveSyncedIsWrittenAgain() throws Exception {
    Files.write(own.resolve(SyncMark.FILE), markBeforeLast);

    List<String> synced = Syncs.below(own, () -> log = open(THREE, new Text(), Long.MAX_VALUE));

    assertThat(synced).containsSubsequence("current/rewritten.tmp", "current", "synced.tmp");
    log.close(); // Opened as one of three, it may not lead alone.
    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST);
  }

  /** Ratis truncates a closed file, and then renames it. */
  @Test
  void aCrashWhileEntriesAreRemovedLeavesALogThatOpens() throws Exception {
    Files.write(own.resolve(SyncMark.FILE), markBeforeLast);
    change(open, bytes -> Arrays.copyOf(bytes, startOfLast));
    Files.move(open, open.resolveSibling("log_0-2"));

    assertThat(textAfterARestart()).isEqualTo(FIRST);
    assertThat(open.resolveSibling("log_0-1")).exists();
  }

  @Test
  void aNewFileWhoseNameLandedBeforeTheOldOneWasClosedIsKept() throws Exception {
    textAfterARestart();
    append("b");
    log.close();
    Files.move(open.resolveSibling("log_0-2"), open);

    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST + "b");
  }

  @ParameterizedTest(name = "copied in the middle of a write: {0}")
  @ValueSource(booleans = {true, false})
  void anOpenFileThatAnEarlierCopyLeftBehindIsDeleted(boolean torn) throws Exception {
    byte[] copied = Arrays.copyOf(Files.readAllBytes(open), startOfLast + (torn ? PAGE : 0));
    textAfterARestart();
    append("b");
    log.close();
    Files.write(open, copied);

    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST + "b");
    assertThat(open).doesNotExist();
  }

  @Test
  void theLogEndsWithThatFileIfTheOlderCopyCameLast() throws Exception {
    byte[] copied = Arrays.copyOf(Files.readAllBytes(open), startOfLast);
    textAfterARestart();
    log.close();
    Files.write(open, copied);
    Files.write(own.resolve(SyncMark.FILE), markBeforeLast);

    assertThat(LogRecovery.plan(own, true).lastIndex()).isEqualTo(LogFile.read(open).next() - 1);
  }

  @Test
  void aCrashBetweenTheRenamesOfASnapshotLeavesTheOlderOne() throws Exception {
    String text = trimTheLog();
    Files.move(own.resolve(RaftLogVerifier.SNAPSHOTS), own.resolve("sm.tmp20260101-000000_000"));

    assertThat(textAfterARestart()).isEqualTo(text);
  }

  @Test
  void aCopyWithoutItsEmptyFoldersOpens() throws Exception {
    Files.delete(own.resolve(RaftLogVerifier.SNAPSHOTS));

    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST);
  }

  @Test
  void aSoleMemberThatLacksItsSnapshotChangesNothing() throws Exception {
    trimTheLog();
    DurableFiles.deleteTree(own.resolve(RaftLogVerifier.SNAPSHOTS));
    var machine = new Text();
    machine.failure = new IllegalStateException("the state machine was opened");

    assertThatThrownBy(() -> open(ALONE, machine, Long.MAX_VALUE))
        .hasRootCauseInstanceOf(CorruptFileException.class);
  }

  @ParameterizedTest(name = "with a checksum: {0}")
  @ValueSource(booleans = {true, false})
  void aDamagedTermIsNeverUsedAndCostsNoEntry(boolean checksum) throws Exception {
    Path vote = own.resolve(RaftLogVerifier.VOTE);
    String text = Files.readString(vote, ISO_8859_1);
    Files.writeString(
        vote, checksum ? text.replace("term=1", "term=9") : "term=3000000001\nvotedFor=0\n");

    assertThat(textAfterARestart()).isEqualTo(FIRST + LAST);
    assertThat(log.lastCommitted().orElseThrow().term()).isLessThan(9);
  }

  private void assertRefusedAndUntouched() throws IOException {
    byte[] before = Files.readAllBytes(open);
    assertThatThrownBy(() -> open(ALONE, new Text(), Long.MAX_VALUE))
        .hasRootCauseInstanceOf(CorruptFileException.class);
    assertThat(open).hasBinaryContent(before);
  }

  /** Returns the text of a closed log whose first entries only its snapshot has. */
  private String trimTheLog() throws InterruptedException {
    lead(1);
    String text;
    do {
      text = append("c");
    } while (Files.exists(open) || Files.exists(open.resolveSibling("log_0-2")));
    log.close();
    return text;
  }

  private String textAfterARestart() throws InterruptedException {
    lead(Long.MAX_VALUE);
    return append("");
  }

  private void lead(long snapshotBytes) {
    log = open(ALONE, new Text(), snapshotBytes);
  }

  private ReplicatedLog<String> open(List<Integer> members, Text machine, long snapshotBytes) {
    return new RatisLogFactory(new LoopRpc(new ManualRpc(), new ManualEventLoop()), false)
        .open(0, replica.resolve("log"), members, RecoveryEpoch.FIRST, snapshotBytes, machine);
  }

  private String append(String entry) throws InterruptedException {
    while (!log.isLeader()) {
      Thread.sleep(10);
    }
    return log.append(entry.getBytes(UTF_8)).join();
  }

  private static byte[] withoutSecondSector(byte[] bytes) {
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    return bytes;
  }

  private static void change(Path file, UnaryOperator<byte[]> change) throws IOException {
    Files.write(file, change.apply(Files.readAllBytes(file)));
  }
}
