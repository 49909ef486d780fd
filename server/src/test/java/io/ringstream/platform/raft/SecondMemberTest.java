package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real members of a group of one that gains a second, while the metadata still names the first. */
@Timeout(120)
class SecondMemberTest {
  private static final List<Integer> FIRST = List.of(0);
  private static final List<Integer> BOTH = List.of(0, 1);

  @TempDir private Path folder;
  private InProcessGroup group;

  @BeforeEach
  void found() throws InterruptedException {
    group = new InProcessGroup(folder);
    group.open(0, FIRST, RecoveryEpoch.FIRST);
    group.append(FIRST, "first ");
    group.open(1, FIRST, RecoveryEpoch.ONLY);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderOrEmptyDiskOfTheFirstIsFilledFromTheSecond(boolean isEmpty) throws Exception {
    Path older = folder.resolve("older");
    copy(group.folderOf(0), older);
    growUntilBothAreMembers();
    group.append(BOTH, "second");
    group.stop(0);
    DurableFiles.deleteTree(group.folderOf(0));
    if (!isEmpty) {
      copy(older, group.folderOf(0));
    }

    group.take(0, List.of(1));

    group.append(BOTH, "");
    assertThat(group.text(group.leaderAmong(BOTH))).isEqualTo("first second");
    group.awaitText(BOTH, "first second");
  }

  @Test
  void anOlderDiskOfTheFirstDoesNotOpenAloneWhileTheSecondIsAway() throws Exception {
    Path older = folder.resolve("older");
    copy(group.folderOf(0), older);
    growUntilBothAreMembers();
    LogEntryId floor = group.append(BOTH, "second");
    group.stop(0);
    group.stop(1);
    DurableFiles.deleteTree(group.folderOf(0));
    copy(older, group.folderOf(0));

    InProcessGroup.Taker first = group.taker(0, List.of(1));
    assertThat(first.opens(null)).isFalse();
    assertThat(first.opens(floor)).isFalse();

    group.open(1, FIRST, RecoveryEpoch.ONLY);
    assertThat(first.opens(floor)).isTrue();
    assertThat(((RatisLog<?>) group.log(0)).standing().electorates()).doesNotContain(Set.of(0));
    group.awaitText(BOTH, "first second");
  }

  @Test
  void aDiskWithAllThatWasAcknowledgedGoesOnWithoutASecondThatDied() throws Exception {
    LogEntryId floor = group.append(FIRST, "second ");
    group.stop(0);
    group.stop(1);

    InProcessGroup.Taker first = group.taker(0, List.of(1));
    assertThat(first.opens(null)).isFalse();
    assertThat(first.opens(floor)).isTrue();

    group.append(FIRST, "third");
    assertThat(group.text(0)).isEqualTo("first second third");
  }

  @Test
  @ExpectedToFail(
      value = "A cluster of one that restarts waits for a second node that never joined",
      withExceptions = KnownBug.class)
  void withoutAWitnessTheFirstGoesOnThoughTheSecondDiedBeforeItJoined() {
    group.stop(0);
    group.stop(1);

    KnownBug.showsIn(() -> assertThat(group.taker(0, List.of(1)).opens(null)).isTrue());
  }

  /** The placement then names both as members, while the log names one. */
  @Test
  @ExpectedToFail(
      value = "A shard of one that restarts waits for a dead joiner that is being replaced",
      withExceptions = KnownBug.class)
  void withAWitnessTheFirstGoesOnThoughTheSecondIsBeingReplaced() throws Exception {
    LogEntryId floor = group.append(FIRST, "second ");
    group.stop(0);
    group.stop(1);

    KnownBug.showsIn(() -> assertThat(group.taker(0, BOTH, List.of(2)).opens(floor)).isTrue());
    group.append(FIRST, "third");
  }

  @Test
  void theFirstKeepsItsLogIfTheSecondHasNotJoined() throws Exception {
    group.stop(0);

    group.take(0, List.of(1));

    growUntilBothAreMembers();
    group.awaitText(BOTH, "first ");
  }

  /**
   * Its disk may be from that moment, and its term would then let it overwrite the second's log.
   */
  @Test
  void halfwayTheFirstDoesNotElectItself() throws Exception {
    var isHalfway = new AtomicBoolean();
    var votesAsked = new AtomicInteger();
    group.network =
        (_, _, request) -> {
          votesAsked.addAndGet(request instanceof AskVote ? 1 : 0);
          isHalfway.compareAndSet(
              false,
              request instanceof RaftCall && InterruptedMoveTest.hasJointConfiguration(request));
          return !isHalfway.get();
        };
    await(
        () -> {
          group.log(0).reconfigure(BOTH, false);
          return isHalfway.get();
        });
    group.stop(0);
    votesAsked.set(0);

    RatisLog<?> first = (RatisLog<?>) group.open(0, FIRST, RecoveryEpoch.ONLY);
    await(() -> votesAsked.get() >= 5 || first.division().getInfo().isLeader());
    assertThat(first.division().getInfo().isLeader()).isFalse();

    group.network = InProcessGroup.Network.SOUND;
    growUntilBothAreMembers();
    group.awaitText(BOTH, "first ");
  }

  @Test
  void theFirstDoesNotElectItselfWhileItCopiesTheLogFromBeforeTheGrowth() throws Exception {
    String large = "x".repeat(ReplicatedLog.MAX_ENTRY_BYTES * 2 / 3);
    group.append(FIRST, large);
    group.append(FIRST, large);
    growUntilBothAreMembers();
    group.append(BOTH, "second");
    group.stop(0);
    DurableFiles.deleteTree(group.folderOf(0));
    group.network = (_, _, _) -> false;
    RatisLog<?> first = (RatisLog<?>) group.open(0, BOTH, RecoveryEpoch.ONLY);
    var votesAsked = new AtomicInteger();
    group.network =
        (from, to, request) -> {
          boolean hasBegun = first.division().getRaftLog().getNextIndex() > 0;
          votesAsked.addAndGet(hasBegun && from == 0 && request instanceof AskVote ? 1 : 0);
          return !hasBegun || from == to;
        };

    await(() -> votesAsked.get() >= 5 || first.division().getInfo().isLeader());
    assertThat(first.division().getInfo().isLeader()).isFalse();

    group.network = InProcessGroup.Network.SOUND;
    group.awaitText(BOTH, "first " + large + large + "second");
  }

  /** The thread that has handed the first entries to Ratis stands still as it reads the members. */
  @Test
  void norDoesItIfAThreadStandsStillBeforeItsListIsCorrected() throws Exception {
    String large = "x".repeat(ReplicatedLog.MAX_ENTRY_BYTES * 2 / 3);
    group.append(FIRST, large);
    group.append(FIRST, large);
    growUntilBothAreMembers();
    group.append(BOTH, "second");
    group.stop(0);
    DurableFiles.deleteTree(group.folderOf(0));
    group.network = (_, _, _) -> false;
    var members = new StallingMembers();
    RatisLog<?> first = (RatisLog<?>) group.open(0, members, RecoveryEpoch.ONLY);
    group.network = InProcessGroup.Network.SOUND;

    await(() -> members.hasStalled);
    group.network = (from, to, _) -> from == to;
    Thread.sleep(4 * RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS + 1_000);
    boolean led = first.division().getInfo().isLeader();
    members.goOn.complete(true);
    assertThat(led).isFalse();

    // Its timer ran out meanwhile, and must run again.
    var votesAsked = new AtomicInteger();
    group.network =
        (from, to, request) -> {
          votesAsked.addAndGet(from == 0 && request instanceof AskVote ? 1 : 0);
          return from == to;
        };
    await(() -> votesAsked.get() > 0);
    group.network = InProcessGroup.Network.SOUND;
    group.awaitText(BOTH, "first " + large + large + "second");
  }

  private static final class StallingMembers extends AbstractList<Integer> {
    final CompletableFuture<Boolean> goOn = new CompletableFuture<>();
    volatile boolean hasStalled;

    @Override
    public Integer get(int index) {
      if (StackWalker.getInstance()
          .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("append")))) {
        hasStalled = true;
        goOn.join();
      }
      return BOTH.get(index);
    }

    @Override
    public int size() {
      return BOTH.size();
    }
  }

  private void growUntilBothAreMembers() throws InterruptedException {
    await(
        () -> {
          BOTH.forEach(node -> group.log(node).reconfigure(BOTH, false));
          return BOTH.stream().allMatch(node -> group.log(node).members().equals(Set.of(0, 1)));
        });
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        try {
          Files.copy(path, to.resolve(from.relativize(path)));
        } catch (NoSuchFileException _) {
          // A log that is open renames its ProgressName.
          assertThat(path.getFileName().toString()).startsWith("reached-");
        }
      }
    }
  }
}
