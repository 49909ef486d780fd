package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.home.Attempt;
import io.ringstream.home.GridRoute;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.CarryLetters;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.EnterAttempt;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.StageReadMessages.FindPath;
import io.ringstream.ring.protocol.TakeoverMessages.RefeedStage;
import io.ringstream.shard.index.IndexMessages.FetchIndexFile;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Who can reach whom, and how quickly. */
final class Network {
  private final World world;
  private final Map<RingEpochId, Attempt> attemptsByEpoch = new HashMap<>();
  private final Map<RingEpochId, Integer> firstEras = new HashMap<>();
  private final long meanDelayMicros;
  private final Map<Integer, Port> ports = new TreeMap<>();
  private final Set<Integer> unpowered = new HashSet<>();
  private final Set<Integer> blockedPorts = new HashSet<>();
  private final List<Barrier> barriers = new ArrayList<>();
  private final Set<RingEpochId> ringEpochsSeen = new HashSet<>();
  private final Set<List<?>> retirementsSeen = new HashSet<>();
  private final Map<Integer, Long> relayMicros = new HashMap<>();
  private final Map<Integer, Long> slownessMicros = new HashMap<>();
  private final Set<List<?>> buildStepsSeen = new HashSet<>();
  private BiConsumer<Integer, RunTask> taskWatcher = (_, _) -> {};
  private final SetMultimap<List<?>, RingEpochId> ringEpochsByEra = HashMultimap.create();
  private final SetMultimap<RingEpochId, Attempt> repeats = HashMultimap.create();
  private final SetMultimap<RingEpochId, Long> headsSeen = HashMultimap.create();
  private List<Integer> headAndLeader = List.of();
  private Predicate<RpcRequest<?>> doomed = _ -> false;
  private Predicate<RpcRequest<?>> refused = _ -> false;
  private Predicate<RpcRequest<?>> held = _ -> false;
  private long heldMicros;
  private boolean expectsContradictions;
  private Listener listener = (_, _, _) -> {};
  private Meter meter = (_, _, _, _, _) -> {};

  /** Counts what passes between two nodes. A reply adds bytes to its request's kind. */
  interface Meter {
    void add(int from, int to, Class<?> kind, int requests, int bytes);
  }

  /** Is told of every request that a node sends. */
  interface Listener {
    void heard(int from, int to, RpcRequest<?> request);
  }

  /** What any of {@code from} sends to any of {@code to} does not arrive. */
  record Barrier(List<Integer> from, List<Integer> to) {}

  Network(World world) {
    this.world = world;
    this.meanDelayMicros = world.oneOf(List.of(100L, 500L, 3 * MILLI, 10 * MILLI));
  }

  long delayMicros() {
    return 20 + world.around(meanDelayMicros);
  }

  /** Everything that the node sends takes that much longer. */
  void slowDown(int from, long micros) {
    slownessMicros.put(from, micros);
  }

  long slownessMicros(int from) {
    return slownessMicros.getOrDefault(from, 0L);
  }

  boolean carries(int from, int to) {
    for (Barrier barrier : barriers) {
      if (from != to && barrier.from().contains(from) && barrier.to().contains(to)) {
        return false;
      }
    }
    return !unpowered.contains(from) && !unpowered.contains(to);
  }

  boolean joins(int one, int other) {
    return carries(one, other) && carries(other, one);
  }

  void block(Barrier barrier, long micros) {
    barriers.add(barrier);
    world.after(micros, () -> barriers.remove(barrier));
  }

  /** No request reaches the node any more, while its own requests and their replies travel. */
  void blockPort(int node) {
    blockedPorts.add(node);
  }

  boolean isPortBlocked(int node) {
    return blockedPorts.contains(node);
  }

  void unblock(Barrier barrier) {
    barriers.remove(barrier);
  }

  /** The watcher is given each request for a build's task, and the node that it goes to. */
  void watchTasks(BiConsumer<Integer, RunTask> watcher) {
    taskWatcher = watcher;
  }

  /** For so long, some of a node's requests are held up by about that much, and overtaken. */
  void relay(int from, long meanMicros, long micros) {
    relayMicros.put(from, meanMicros);
    world.after(micros, () -> relayMicros.remove(from));
  }

  long relayMicros(int from) {
    Long mean = relayMicros.get(from);
    return mean != null && world.chance(0.3) ? world.around(mean) : 0;
  }

  /** The next such request fails for its sender, whether or not it arrives. */
  void loseNext(Predicate<RpcRequest<?>> which) {
    doomed = which;
  }

  /** Such requests arrive nowhere, until the next call. */
  void refuse(Predicate<RpcRequest<?>> which) {
    refused = which;
  }

  boolean refuses(RpcRequest<?> request) {
    return refused.test(request);
  }

  boolean loses(RpcRequest<?> request) {
    if (!doomed.test(request)) {
      return false;
    }
    doomed = _ -> false;
    return true;
  }

  /** Such requests arrive that much later, and others overtake them. */
  void hold(Predicate<RpcRequest<?>> which, long micros) {
    held = which;
    heldMicros = micros;
  }

  long heldMicros(RpcRequest<?> request) {
    return held.test(request) ? heldMicros : 0;
  }

  /** Otherwise such a report fails the run, since the rebuild would hide the bug behind it. */
  void expectContradictions() {
    expectsContradictions = true;
  }

  void heal() {
    held = _ -> false;
    doomed = _ -> false;
    barriers.clear();
    relayMicros.clear();
  }

  void plugIn(Port port) {
    ports.put(port.self(), port);
    unpowered.remove(port.self());
  }

  /** A killed process has its connections reset. A machine without power just falls silent. */
  void unplug(int node, boolean silently) {
    Port gone = ports.remove(node);
    if (silently) {
      unpowered.add(node);
    } else {
      ports.values().forEach(port -> port.resetLinesTo(gone));
    }
  }

  /** Null if nothing listens there. */
  Port port(int node) {
    return ports.get(node);
  }

  /** The nodes that last spoke as the serving head, and were spoken to as the active controller. */
  List<Integer> headAndLeader() {
    return headAndLeader;
  }

  void listen(Listener next) {
    listener = next;
  }

  void measure(Meter next) {
    meter = next;
  }

  Meter meter() {
    return meter;
  }

  void overhearReply(Object reply) {
    if (reply instanceof WindowResponse window
        && window.outcome().sums() != null
        && window.outcome().sums().taken() > 0) {
      world.happened(Event.GROWTHS_SUMMED, window.outcome().sums().taken());
    }
  }

  private void overhearRow(GridRoute route) {
    if (route != null && route.plan() != null) {
      world.happened(
          route.plan().hubs() == null ? Event.ROUND_OVER_GRID : Event.ROUND_THROUGH_HUBS,
          route.round());
    }
  }

  private void overhearAttempts(RpcRequest<?> request) {
    switch (request) {
      case EnterAttempt enter when repeats.put(enter.ringEpoch(), enter.attempt()) ->
          world.happened(Event.ROUND_REPEATED, enter.attempt());
      case ClaimNames claim -> overhearLetter(claim.ringEpoch(), claim.attempt());
      case BindNames bind -> overhearLetter(bind.ringEpoch(), bind.attempt());
      case CarryLetters carry ->
          overhearLetter(carry.leg().step().ringEpoch(), carry.leg().step().attempt());
      default -> {}
    }
  }

  private void overhearLetter(RingEpochId ringEpoch, Attempt attempt) {
    if (attempt != null
        && repeats.get(ringEpoch).stream()
            .anyMatch(it -> it.kept() < attempt.number() && attempt.number() < it.number())) {
      world.happened(Event.LETTER_OF_ABANDONED_ATTEMPT, attempt);
    }
  }

  private void overhearTakeover(RpcRequest<?> request) {
    if (request instanceof RefeedStage page && page.isLast() && !page.inputs().isEmpty()) {
      world.happened(Event.STAGE_TAKEN_OVER, page.nextStage());
    }
    if (request instanceof RingMessage first
        && first.opens()
        && first.allStats().isEmpty()
        && first.term() > 0) {
      world.happened(Event.NEW_TERM, first.term());
    }
    if (request instanceof FeedWindow window
        && window.attempt() != null
        && StageAssignment.termOf(window.attempt().kept()) > 0
        && headsSeen.put(
            window.read().ringEpoch(), StageAssignment.termOf(window.attempt().kept()))) {
      world.happened(Event.HEAD_TAKEN_OVER, window.attempt());
    }
  }

  /** Counts what the nodes' own requests reveal. */
  void overhear(int from, int to, RpcRequest<?> request) {
    String name = request.getClass().getSimpleName();
    world.note(
        name.hashCode() + 31L * from + to, () -> from + " asks " + to + " " + Words.of(request));
    if (request instanceof PollWatermark poll && ringEpochsSeen.add(poll.ringEpoch())) {
      world.happened(
          poll.ringEpoch().ringEpoch() > 1 ? Event.NEW_RING_EPOCH : Event.GENERATION_STARTED,
          poll.ringEpoch());
    }
    if (request instanceof PollWatermark poll && poll.fresh()) {
      headAndLeader = List.of(from, to);
    }
    if (request instanceof PollWatermark poll && poll.progress() != null) {
      int retired = poll.progress().firstStage();
      if (retired > 0 && retirementsSeen.add(List.of(poll.ringEpoch().generation(), retired))) {
        world.happened(Event.STAGE_RETIRED, retired);
      }
    }
    if (request instanceof ReadPages read && read.firstPage() == 0) {
      world.happened(read.export() != null ? Event.EXPORT_FETCHED : Event.REPLICA_REPAIRED, from);
    }
    if (request instanceof FetchIndexFile) {
      world.happened(Event.INDEX_COPIED, from);
    }
    if (request instanceof LookUp lookUp && lookUp.range().to() > 4) {
      world.happened(Event.DEEP_LOOKUP, from);
    }
    if (request instanceof FindPath walk && walk.stage().retired()) {
      world.happened(Event.PATH_ON_DISK, from);
    }
    if (request instanceof RunTask task
        && buildStepsSeen.add(List.of(task.id().generation(), task.id().step()))) {
      world.happened(
          task.step().round() > 0 ? Event.BUILD_ROUND_STEP : Event.BUILD_STEP, task.id());
    }
    if (request instanceof RunTask task) {
      taskWatcher.accept(to, task);
    }
    if (request instanceof FeedWindow window) {
      RingEpochId epoch = window.read().ringEpoch();
      List<?> era = List.of(epoch.generation(), window.era());
      if (ringEpochsByEra.put(era, epoch) && ringEpochsByEra.get(era).size() > 1) {
        world.happened(Event.ERA_FED_AGAIN, era);
      }
      firstEras.putIfAbsent(epoch, window.era());
      overhearHomes(epoch, window.attempt());
    }
    if (request instanceof LookUpAtHome lookUp && lookUp.heldFor() > 0) {
      world.happened(Event.HELD_LOOKUP, lookUp.heldFor());
    }
    if (request instanceof FeedRow row) {
      overhearRow(row.windows().getFirst().route());
    }
    overhearAttempts(request);
    overhearTakeover(request);
    listener.heard(from, to, request);
    switch (name) {
      case "HandOverBase" -> world.happened(Event.BASE_HANDED_OVER, to);
      case "CallRoll" -> world.happened(Event.ROLL_CALLED, to);
      case "OpenHome" -> world.happened(Event.HOME_OPENED, to);
      case "AddStage" -> world.happened(Event.SEAL, from);
      case "CopyHistory" -> world.happened(Event.HISTORY_COPIED, from);
      case "FetchRange" -> world.happened(Event.SEGMENT_BORROWED, from);
      case "ReportContradiction" -> {
        if (!expectsContradictions) {
          world.violated("a forest contradicts itself: " + request, null);
        }
      }
      default -> {}
    }
  }

  private void overhearHomes(RingEpochId epoch, Attempt attempt) {
    if (attempt == null || attempt.routes() == null) {
      return;
    }
    Attempt last = attemptsByEpoch.getOrDefault(epoch, attempt);
    if (attempt.number() >= last.number()) {
      attemptsByEpoch.put(epoch, attempt);
      if (!Arrays.equals(last.routes().homes(), attempt.routes().homes())) {
        world.happened(Event.HOME_SWITCHED, epoch);
      }
      if (attempt.wholeFrom() > Math.max(last.wholeFrom(), firstEras.get(epoch))) {
        world.happened(Event.JOINED_COPY_SERVES, epoch);
      }
    }
  }
}
