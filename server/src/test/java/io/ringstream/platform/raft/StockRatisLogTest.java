package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.StockRatis.await;
import static io.ringstream.platform.raft.StockRatis.configuration;
import static io.ringstream.platform.raft.StockRatis.data;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pins the behaviour of Ratis's log and elections that Ringstream corrects or relies on, which
 * docs/ratis.md lists. A test fails once an upgrade has changed that behaviour.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockRatisLogTest {
  @TempDir private Path folder;

  @Test
  void neverSyncsTheDirectoryOfANewSegment() throws Exception {
    try (var follower = new StockRatis(folder, 0, 1, 2)) {
      List<String> synced = Syncs.below(follower.root(), () -> follower.append(0, data(1, 0)));

      assertThat(synced).contains("current/log_inprogress_0").doesNotContain("current");
    }
  }

  @Test
  void oneFailedAppendFailsAllLaterOnes() throws Exception {
    try (var follower = new StockRatis(folder, 0, 1, 2)) {
      follower.append(0, data(1, 0));
      // Any failure would do, so the test makes the state machine fail once.
      follower.machine.failsNextTransaction = true;
      assertThatThrownBy(() -> follower.append(0, data(1, 1))).hasStackTraceContaining("planted");

      assertThatThrownBy(() -> follower.append(0, data(1, 1))).hasStackTraceContaining("planted");
    }
  }

  @Test
  void matchingTheNameOfAnEmptyOpenSegmentDeletesIt() throws IOException {
    Path segment = Files.createFile(folder.resolve("log_inprogress_7"));

    LogSegmentPath.matchLogSegment(segment);

    assertThat(segment).doesNotExist();
  }

  @Test
  void aPurgeLeavesTheOpenSegment() throws Exception {
    var settings =
        Map.of("rpc.timeout.min", "1000s", "rpc.timeout.max", "2000s", "log.purge.gap", "1");
    try (var follower = new StockRatis(folder, settings, _ -> null, 0, 1, 2)) {
      follower.append(2, data(1, 0), data(1, 1), data(1, 2));
      follower.append(3, data(1, 3));

      follower.log().purge(2).join();

      assertThat(follower.log().getStartIndex()).isZero();
    }
  }

  @Test
  void itsFilesHaveTheNamesAndFormsThatRingstreamReads() throws Exception {
    try (var follower = new StockRatis(folder, 0, 1, 2)) {
      follower.append(0, configuration(7, 0, 0, 1, 2), data(7, 1));
      follower.awaitApplied(0);
      Path current = follower.root().resolve("current");

      assertThat(Files.readString(current.resolve("raft-meta")))
          .matches("(#.*\n){0,2}term=7\nvotedFor=\n");
      assertThat(LogEntryProto.parseFrom(Files.readAllBytes(current.resolve("raft-meta.conf"))))
          .isEqualTo(configuration(7, 0, 0, 1, 2));
      assertThat(current.resolve("log_inprogress_0")).exists();
      assertThat(follower.root().resolve("sm")).isDirectory();
    }
  }

  @Test
  void aNewMemberHasNoElectionTimerUntilItHasCaughtUp() throws Exception {
    try (var founder = new StockRatis(folder.resolve("founder"), 0, 1, 2)) {
      assertThat(hasElectionTimer(founder)).isTrue();
    }
    try (var joiner = new StockRatis(folder.resolve("joiner"))) {
      assertThat(joiner.division.getInfo().getLifeCycleState()).isEqualTo(LifeCycle.State.STARTING);
      assertThat(hasElectionTimer(joiner)).isFalse();
    }
  }

  @Test
  void ignoresAVoterWithAnEmptyLogUnlessTheReplyOmitsItsLastEntry() throws Exception {
    try (var follower = new StockRatis(folder, 0, 1, 2)) {
      follower.install(1, 10, configuration(1, 0, 0, 1, 2));
      follower.awaitApplied(10);
    }
    var emptyLog = new AtomicReference<>(TermIndex.valueOf(0, -1).toProto());
    var requests = new AtomicInteger();
    StockRatis.Voters granting =
        request -> {
          requests.incrementAndGet();
          return RequestVoteReplyProto.newBuilder()
              .setServerReply(
                  RaftRpcReplyProto.newBuilder()
                      .setReplyId(request.getServerRequest().getReplyId())
                      .setSuccess(true))
              .setTerm(request.getCandidateTerm())
              .setLastEntry(emptyLog.get())
              .build();
        };
    try (var candidate = new StockRatis(folder, Map.of(), granting, 0, 1, 2)) {
      await(() -> requests.get() >= 6);
      assertThat(candidate.division.getInfo().getCurrentTerm()).as("no pre-vote won").isOne();

      emptyLog.set(TermIndexProto.getDefaultInstance());
      await(() -> candidate.division.getInfo().getCurrentTerm() > 1);
    }
  }

  /** Ratis ignores a key that it does not know, so a renamed one would fall back to its default. */
  @Test
  void knowsEverySettingThatRingstreamSets() throws IllegalAccessException {
    var known = new ArrayList<>(List.of("raft.rpc.type"));
    collectKeys(RaftServerConfigKeys.class, known);

    RaftProperties settings = RatisSettings.forFolder(folder);

    assertThat(known.stream().distinct().filter(key -> settings.get(key) != null))
        .hasSize(settings.size());
  }

  /** Some corrections are for races that no test here can force, and must be read again. */
  @Test
  void isTheVersionThatWasReviewed() throws IOException {
    var jar = RaftServer.class.getResource("/org/apache/ratis/server/impl/RaftServerImpl.class");
    Matcher version = Pattern.compile("ratis-server-([^/]+)\\.jar").matcher(jar.toString());

    assertThat(version.find()).isTrue();
    assertThat(Files.readString(Path.of("../docs/ratis.md")))
        .as("Review each row of docs/ratis.md that names this test, and then update the version")
        .contains("reviewed against Ratis " + version.group(1) + ".");
  }

  private static boolean hasElectionTimer(StockRatis member) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> member.division.getThreadGroup().equals(thread.getThreadGroup()))
        .anyMatch(thread -> thread.getName().contains("FollowerState"));
  }

  private static void collectKeys(Class<?> keys, List<String> found) throws IllegalAccessException {
    for (Field field : keys.getFields()) {
      if (field.getName().endsWith("_KEY")) {
        found.add((String) field.get(null));
      }
    }
    for (Class<?> nested : keys.getClasses()) {
      collectKeys(nested, found);
    }
  }
}
