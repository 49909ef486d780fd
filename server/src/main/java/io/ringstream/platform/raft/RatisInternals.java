package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.JvmPauseMonitor;
import org.jspecify.annotations.Nullable;

/**
 * The private methods of Ratis that elections and {@link RaftRpcHandler} need. Callers hold the
 * member's monitor, as Ratis does when it calls them.
 */
final class RatisInternals {
  private static final Method GET_STATE = method("RaftServerImpl", "getState");
  private static final Method START_AS_PEER = method("RaftServerImpl", "startAsPeer");
  private static final Method CHANGE_TO_FOLLOWER =
      method("RaftServerImpl", "changeToFollowerAndPersistMetadata");
  private static final Method GET_LAST_ENTRY = method("ServerState", "getLastEntry");
  private static final Method GET_VOTED_FOR = method("ServerState", "getVotedFor");
  private static final Method GRANT_VOTE = method("ServerState", "grantVote");
  private static final Method PERSIST_VOTE = method("ServerState", "persistMetadata");
  private static final Method COMMIT = method("ServerState", "updateCommitIndex");
  private static final Method PUT_CONFIGURATION =
      method("ConfigurationManager", "addRaftConfigurationImpl");
  private static final Method ADOPT_MEMBERS =
      method("ServerState", "setRaftConf", LogEntryProto.class);
  private static final Method GET_ROLE = method("RaftServerImpl", "getRole");
  private static final Method PAUSE_ELECTIONS = method("RoleInfo", "setLeaderElectionPause");
  private static final Field ELECTION = field("RoleInfo", "leaderElection");
  private static final Field CONFIGURATIONS = field("ServerState", "configurationManager");
  private static final Field BY_INDEX = field("ConfigurationManager", "configurations");
  private static final Field PAUSE_MONITOR = field("RaftServerProxy", "pauseMonitor");
  private static final Field EVICTOR = field(SegmentedRaftLog.class, "cacheEviction");

  private RatisInternals() {}

  /**
   * Ends the thread that evicts entries from memory. Ratis would wait for it as the log closes,
   * holding a lock that the thread may need. The caller must hold no lock.
   */
  static void stopEvicting(RaftServer.Division member) {
    try {
      ((AwaitToRun) EVICTOR.get(member.getRaftLog())).close();
    } catch (IllegalStateException neverOpened) {
      // Ratis does not close such a log.
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /**
   * Ends the thread that looks for pauses of the JVM, of which every log would have one. A leader
   * that was paused steps down without it, once it has lost its majority or hears of a later term.
   */
  static void stopPauseMonitor(RaftServer server) {
    try {
      ((JvmPauseMonitor) PAUSE_MONITOR.get(server)).stop();
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** Takes a member out of the state {@code STARTING}, and starts its election timer. */
  static void startAsFollower(RaftServer.Division member) throws IOException {
    call(START_AS_PEER, member, RaftPeerRole.FOLLOWER);
  }

  /** If its timer runs out from now on, the member becomes a candidate that holds no election. */
  static void pauseElections(RaftServer.Division member) throws IOException {
    call(PAUSE_ELECTIONS, role(member), true);
  }

  /** Such a candidate would wait for ever, so it becomes a follower with a new timer. */
  static void resumeElections(RaftServer.Division member) throws IOException {
    call(PAUSE_ELECTIONS, role(member), false);
    if (member.getInfo().isCandidate() && member.getInfo().isAlive() && !holdsElection(member)) {
      call(CHANGE_TO_FOLLOWER, member, member.getInfo().getCurrentTerm(), false, "resumed");
    }
  }

  private static boolean holdsElection(RaftServer.Division member) throws IOException {
    try {
      return ((AtomicReference<?>) ELECTION.get(role(member))).get() != null;
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** The last entry of the log, or of the snapshot if the log is empty. */
  static LogEntryId lastEntry(RaftServer.Division member) throws IOException {
    return RatisStateMachine.idOf((TermIndex) call(GET_LAST_ENTRY, state(member)));
  }

  static @Nullable RaftPeerId votedFor(RaftServer.Division member) throws IOException {
    return (RaftPeerId) call(GET_VOTED_FOR, state(member));
  }

  /** Writes the term and the vote to disk. */
  static void vote(RaftServer.Division member, long term, RaftPeerId candidate) throws IOException {
    call(CHANGE_TO_FOLLOWER, member, term, false, "candidate:" + candidate);
    call(GRANT_VOTE, state(member), candidate);
    call(PERSIST_VOTE, state(member));
  }

  /**
   * Commits as a leader would, so only if the entry at that index has that term. Needs no monitor.
   */
  static void commit(RaftServer.Division member, LogEntryId entry) throws IOException {
    call(COMMIT, state(member), entry.index(), entry.term(), true);
  }

  /** Replaces the configuration of the same index, in memory only. */
  static void replace(RaftServer.Division member, RaftConfiguration configuration)
      throws IOException {
    try {
      Object configurations = CONFIGURATIONS.get(state(member));
      synchronized (configurations) {
        call(PUT_CONFIGURATION, configurations, configuration.getLogEntryIndex(), configuration);
      }
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** The indexes of the configurations in memory from that index on, in order. Needs no monitor. */
  static List<Long> configurationsFrom(RaftServer.Division member, long first) throws IOException {
    try {
      Object configurations = CONFIGURATIONS.get(state(member));
      synchronized (configurations) {
        return ((Map<?, ?>) BY_INDEX.get(configurations))
            .keySet().stream().map(Long.class::cast).filter(index -> index >= first).toList();
      }
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** Goes by the configuration in that entry of the log, as when the entry arrives. */
  static void adopt(RaftServer.Division member, LogEntryProto entry) throws IOException {
    call(ADOPT_MEMBERS, state(member), entry);
  }

  private static Object role(RaftServer.Division member) throws IOException {
    return requireNonNull(call(GET_ROLE, member));
  }

  private static Object state(RaftServer.Division member) throws IOException {
    return requireNonNull(call(GET_STATE, member));
  }

  private static @Nullable Object call(Method method, Object target, Object... arguments)
      throws IOException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw new IOException(failure.getCause());
    } catch (IllegalAccessException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** {@code parameters} are needed only to tell methods of one name apart. */
  private static Method method(String type, String name, Class<?>... parameters) {
    Method method =
        Stream.of(type(type).getDeclaredMethods())
            .filter(declared -> declared.getName().equals(name))
            .filter(
                declared ->
                    parameters.length == 0
                        || Arrays.equals(declared.getParameterTypes(), parameters))
            .findAny()
            .orElseThrow(() -> new LinkageError("Ratis has no " + type + "." + name));
    method.setAccessible(true);
    return method;
  }

  private static Field field(String type, String name) {
    return field(type(type), name);
  }

  private static Field field(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException missing) {
      throw new LinkageError("Ratis has no " + type + "." + name, missing);
    }
  }

  private static Class<?> type(String name) {
    try {
      return Class.forName("org.apache.ratis.server.impl." + name);
    } catch (ClassNotFoundException missing) {
      throw new LinkageError("Ratis has no " + name, missing);
    }
  }
}
