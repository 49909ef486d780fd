package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.net.Request;
import io.ringstream.plan.LayoutId;
import io.ringstream.ring.RingMessages.Walk;
import io.ringstream.simulation.Census.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Who can reach whom, and how quickly. */
final class Network {
  private final World world;
  private final long meanDelayMicros;
  private final Map<Integer, Port> ports = new TreeMap<>();
  private final Set<Integer> unpowered = new HashSet<>();
  private final List<Barrier> barriers = new ArrayList<>();
  private final Set<LayoutId> layoutsSeen = new HashSet<>();
  private final Set<List<?>> retirementsSeen = new HashSet<>();
  private final Map<Integer, Long> detourMicros = new HashMap<>();
  private final Map<Integer, Long> slownessMicros = new HashMap<>();
  private List<Integer> headAndLeader = List.of();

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

  void unblock(Barrier barrier) {
    barriers.remove(barrier);
  }

  /** For so long, some of a node's requests are held up by about that much, and overtaken. */
  void detour(int from, long meanMicros, long micros) {
    detourMicros.put(from, meanMicros);
    world.after(micros, () -> detourMicros.remove(from));
  }

  long detourMicros(int from) {
    Long mean = detourMicros.get(from);
    return mean != null && world.chance(0.3) ? world.around(mean) : 0;
  }

  void heal() {
    barriers.clear();
    detourMicros.clear();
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

  /** The nodes that last spoke as the serving head, and were spoken to as control's leader. */
  List<Integer> headAndLeader() {
    return headAndLeader;
  }

  /** Counts what the nodes' own requests reveal. */
  void overhear(int from, int to, Request<?> request) {
    String name = request.getClass().getSimpleName();
    world.note(
        name.hashCode() + 31L * from + to, () -> from + " asks " + to + " " + Words.of(request));
    if (request instanceof Poll poll && layoutsSeen.add(poll.layout())) {
      world.happened(
          poll.layout().layout() > 1 ? Event.NEW_LAYOUT : Event.GENERATION_STARTED, poll.layout());
    }
    if (request instanceof Poll poll && poll.fresh()) {
      headAndLeader = List.of(from, to);
    }
    if (request instanceof Poll poll && poll.progress() != null) {
      int retired = poll.progress().firstStage();
      if (retired > 0 && retirementsSeen.add(List.of(poll.layout().generation(), retired))) {
        world.happened(Event.STAGE_RETIRED, retired);
      }
    }
    if (request instanceof ReadPages read && read.firstPage() == 0) {
      world.happened(read.export() != null ? Event.EXPORT_FETCHED : Event.REPLICA_REPAIRED, from);
    }
    if (request instanceof LookUp lookUp && lookUp.range().to() > 4) {
      world.happened(Event.DEEP_LOOKUP, from);
    }
    if (request instanceof Walk walk && walk.stage().retired()) {
      world.happened(Event.PATH_ON_DISK, from);
    }
    switch (name) {
      case "Extend" -> world.happened(Event.SEAL, from);
      case "Lost" -> world.happened(Event.STAGE_LOST, from);
      case "CopyHistory" -> world.happened(Event.HISTORY_COPIED, from);
      case "Recover" -> world.happened(Event.JOURNAL_RECOVERED, from);
      case "Borrow" -> world.happened(Event.SEGMENT_BORROWED, from);
      default -> {}
    }
  }
}
