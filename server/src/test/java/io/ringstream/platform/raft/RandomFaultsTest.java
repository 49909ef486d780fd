package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.InProcessGroup.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the real Ratis, with Ringstream's elections and recovery, through faults that a seed draws.
 * Each step joins a fault of the network to one of a member, while every leader takes writes. The
 * threads are real, so a seed repeats the faults but not their timing.
 */
@Timeout(300)
class RandomFaultsTest {
  private static final int STEPS = 4;
  private static final int WRITE_EVERY_MILLIS = 50;
  private static final int MOST_WRITES_BETWEEN_FAULTS = 40;
  private static final RecoveryEpoch WITNESSED =
      new RecoveryEpoch(0, LogEntryId.NONE, false, RecoveryEpoch.Kind.WITNESSED);

  private enum MemberFault {
    RESTART,
    RESTART_ALL,
    EMPTY_DISK,
    OLDER_DISK,
    ERASED_LOGS
  }

  /** The leader's whole text at each acknowledgement. */
  private final Queue<String> acknowledged = new ConcurrentLinkedQueue<>();

  private SplittableRandom random;
  private InProcessGroup group;
  private List<Integer> members;
  private RecoveryEpoch epoch;
  private LogEntryId floor = LogEntryId.NONE;
  private int words;

  static LongStream seeds() {
    return LongStream.rangeClosed(
        Long.getLong("raft.firstSeed", 1), Long.getLong("raft.lastSeed", 3));
  }

  @AfterEach
  void stop() {
    group.close();
  }

  /** The seeds take turns: a shard, a controller of three, and one of five. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyAcknowledgedEntryKeepsItsPlace(long seed, @TempDir Path folder) throws Exception {
    random = new SplittableRandom(seed);
    members = IntStream.range(0, seed % 3 == 2 ? 5 : 3).boxed().toList();
    epoch = seed % 3 == 0 ? WITNESSED : RecoveryEpoch.ONLY;
    group = new InProcessGroup(folder);
    // Ratis may never answer an append that its closing interrupts.
    group.callsTimeOut = true;
    members.forEach(node -> group.open(node, members, RecoveryEpoch.FIRST));
    writeUntilWhole();

    for (int step = 0; step < STEPS; step++) {
      MemberFault fault = MemberFault.values()[random.nextInt(MemberFault.values().length)];
      int victim = drawMember();
      Path older = folder.resolve("older");
      if (fault == MemberFault.OLDER_DISK) {
        keepCopy(victim, older);
      }
      group.network = drawNetwork();
      writeForAWhile();
      strike(fault, victim, older);
      writeForAWhile();
      group.network = Network.SOUND;
      writeUntilWhole();
    }
  }

  private int drawMember() throws InterruptedException {
    int afterLeader = random.nextBoolean() ? 0 : random.nextInt(1, members.size());
    return (group.leaderAmong(members) + afterLeader) % members.size();
  }

  private Network drawNetwork() throws InterruptedException {
    int node = drawMember();
    int next = (node + 1) % members.size();
    var losses = new Random(random.nextLong());
    List<Network> networks =
        List.of(
            (from, to, _) -> from != node && to != node,
            (from, _, _) -> from != node,
            (_, to, _) -> to != node,
            (from, to, _) -> (from == node || from == next) == (to == node || to == next),
            (_, _, _) -> losses.nextInt(3) > 0);
    return networks.get(random.nextInt(networks.size()));
  }

  private void keepCopy(int node, Path copy) throws Exception {
    group.stop(node);
    try (Stream<Path> paths = Files.walk(group.folderOf(node))) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(group.folderOf(node).relativize(path)));
      }
    }
    reopen(node);
    writeUntilWhole();
  }

  private void strike(MemberFault fault, int node, Path older) throws IOException {
    switch (fault) {
      case ERASED_LOGS -> members.forEach(member -> group.log(member).erase());
      case RESTART_ALL -> {
        Network faulty = group.network;
        group.close();
        members.forEach(this::reopen);
        group.network = faulty;
      }
      case RESTART, EMPTY_DISK, OLDER_DISK -> {
        group.stop(node);
        if (fault != MemberFault.RESTART) {
          DurableFiles.deleteTree(group.folderOf(node));
        }
        if (fault == MemberFault.OLDER_DISK) {
          Files.move(older, group.folderOf(node));
        }
        reopen(node);
      }
    }
  }

  private void reopen(int node) {
    ReplicatedLog<String> log = group.open(node, members, epoch);
    if (epoch.equals(WITNESSED)) {
      log.learnFloor(floor);
    }
  }

  private void writeForAWhile() throws InterruptedException {
    for (int left = random.nextInt(MOST_WRITES_BETWEEN_FAULTS); left > 0; left--) {
      write("");
    }
  }

  /** Waits until all have a new entry, which must follow all that was acknowledged before. */
  private void writeUntilWhole() throws InterruptedException {
    List<String> before = List.copyOf(acknowledged);
    String mark = "after" + words + ":";
    while (!members.stream()
        .allMatch(node -> group.log(node).isCaughtUp() && group.text(node).contains(mark))) {
      write(mark);
    }

    String agreed = group.text(0).substring(0, group.text(0).indexOf(mark));
    assertThat(members).allSatisfy(node -> assertThat(group.text(node)).startsWith(agreed + mark));
    assertThat(before).allSatisfy(text -> assertThat(agreed).startsWith(text));
    assertThat(agreed.split(" ", -1)).doesNotHaveDuplicates();
  }

  /** Also opens a log that has stopped by itself, as its node would. */
  private void write(String prefix) throws InterruptedException {
    for (int node : members) {
      ReplicatedLog<String> log = group.log(node);
      if (!log.isAlive()) {
        group.stop(node);
        reopen(node);
      } else if (log.isLeader()) {
        floor = log.lastCommitted().filter(entry -> entry.isAtLeast(floor)).orElse(floor);
        log.append((prefix + words++ + " ").getBytes(UTF_8)).thenAccept(acknowledged::add);
      }
    }
    Thread.sleep(WRITE_EVERY_MILLIS);
  }
}
