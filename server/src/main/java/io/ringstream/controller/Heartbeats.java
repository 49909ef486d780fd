package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.HistoryMark;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataPublisher;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.NodeCertificates;
import io.ringstream.metadata.Readiness;
import io.ringstream.metadata.Zones;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.LogEntryId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Takes in the nodes' heartbeats, on the active controller, and builds their replies.
 *
 * <p>A member is the process that answers where the cluster calls it. So a heartbeat from another
 * address counts only once a probe of the member has reached its sender. It may come from a node
 * that has moved and has yet to be added again, or from the machine that a member has left. The
 * same goes for a process that is heard again after another one has spoken for its member.
 */
final class Heartbeats {
  private final LoopRpc endpoint;
  private final NodeLiveness liveness;
  private final ClockVote clocks;
  private final Set<Integer> probing = new HashSet<>();
  private final Map<Integer, Probe> probes = new HashMap<>();
  private final Map<Integer, Long> speaking = new HashMap<>();
  private final Map<Integer, Long> displaced = new HashMap<>();
  private final Map<Integer, Heartbeat> latest = new HashMap<>();
  private final Map<Integer, String> certificates = new HashMap<>();
  private final MetadataPublisher publisher = new MetadataPublisher();
  private Readiness readiness = Readiness.of(Set.of());
  private boolean hasLostNode;

  /** Which incarnation answered a probe that was sent after a heartbeat of {@code sender}. */
  private record Probe(long sender, long answerer) {}

  Heartbeats(LoopRpc endpoint, NodeLiveness liveness, LongSupplier ownMillis) {
    this.endpoint = endpoint;
    this.liveness = liveness;
    this.clocks = new ClockVote(endpoint.loop()::nowMillis, ownMillis);
  }

  void heard(Heartbeat beat, ClusterMetadata metadata) {
    int node = beat.node().id();
    boolean counts =
        metadata.membership().member(node).filter(member -> isFrom(member, beat)).isPresent();
    liveness.announce(beat.node());
    if (counts) {
      long sender = beat.nodeReport().incarnation();
      Long before = speaking.put(node, sender);
      if (before != null && before != sender) {
        displaced.put(node, before);
      }
      liveness.heard(node, beat.nodeReport());
      latest.put(node, beat);
      endpoint.peers().certificateOf(node).ifPresent(its -> certificates.put(node, its));
      clocks.heard(node, beat.clock());
    }
  }

  static boolean hasNews(Heartbeat beat, ControllerState state) {
    return !beat.isRemoved() && state.metadata().version() > beat.nodeReport().metadataVersion();
  }

  /** {@code committed} is the newest entry of the log that is known to be committed. */
  HeartbeatResponse reply(Heartbeat beat, ControllerState state, LogEntryId committed) {
    HistoryMark mark = state.mark(committed);
    boolean takesChanges = state.metadata().featureLevel() >= FeatureLevels.THIRD;
    return new HeartbeatResponse(
        hasNews(beat, state) && !takesChanges
            ? MetadataUpdate.pageFor(beat.node().id(), state.metadata(), beat.endedJobs())
            : null,
        mark,
        readiness.ready(),
        // A node serves once it has the time, and must know by then when the oldest links arrived.
        state.metadata().inheritance().upgradedMillis() == 0
            ? null
            : time(state.metadata()).orElse(null),
        readiness.catchingUp().isEmpty() ? null : readiness.catchingUp(),
        hasNews(beat, state) && takesChanges
            ? publisher.newsFor(beat.metadataCopy(), state.metadata(), mark.tenure())
            : null,
        readiness.unheard().isEmpty() ? null : readiness.unheard());
  }

  /** Records the members' zones, and which are stopping. A member not yet heard stays as it was. */
  void recordStatements(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    var stated = new HashMap<Integer, String>();
    var stopping = new ArrayList<Integer>();
    for (int node : metadata.membership().memberIds()) {
      Heartbeat beat = latest.get(node);
      stated.put(node, beat == null ? metadata.membership().zones().of(node) : beat.zone());
      if (beat == null ? metadata.membership().stopping().contains(node) : beat.isStopping()) {
        stopping.add(node);
      }
    }
    var zones = new Zones(stated);
    if (!zones.equals(metadata.membership().zones())
        || !stopping.equals(metadata.membership().stopping())) {
      pendingState.revise(metadata.withZones(zones).withStopping(List.copyOf(stopping)));
    }
    recordCertificates(pendingState);
  }

  private void recordCertificates(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    NodeCertificates known =
        Objects.requireNonNullElse(metadata.membership().certificates(), NodeCertificates.NONE);
    NodeCertificates next = known.with(metadata.membership().memberIds(), certificates);
    if (!next.equals(known)) {
      pendingState.revise(metadata.withCertificates(next));
      next.revoked().stream()
          .filter(certificate -> !known.revoked().contains(certificate))
          .forEach(
              certificate ->
                  pendingState
                      .audit()
                      .record(AuditEntryBuilder.CLUSTER, "certificate.revoked", certificate, ""));
    }
  }

  /** Works out what all replies share. */
  void reconcile(ClusterMetadata metadata) {
    int lastPurgedCut = metadata.jobs().lastPurgedCut();
    var ready = new HashSet<Integer>();
    var catchingUp = new HashMap<Integer, Set<Integer>>();
    for (int node : metadata.membership().memberIds()) {
      if (!liveness.hasPurged(node, lastPurgedCut)
          || liveness.isSilentFor(node, NodeLiveness.QUIET_MILLIS)) {
        continue;
      }
      if (liveness.isReady(node)) {
        ready.add(node);
      } else {
        liveness.nodeReport(node).ifPresent(report -> catchingUp.put(node, completeGroups(report)));
      }
    }
    Set<Integer> unheard =
        metadata.membership().memberIds().stream()
            .filter(_ -> metadata.featureLevel() >= FeatureLevels.FOURTH)
            .filter(node -> !liveness.isUp(node) && !liveness.isDown(node))
            .filter(node -> !liveness.isSilentFor(node, NodeLiveness.QUIET_MILLIS))
            .collect(Collectors.toUnmodifiableSet());
    var next = new Readiness(Set.copyOf(ready), Map.copyOf(catchingUp), unheard);
    hasLostNode |=
        metadata.membership().memberIds().stream()
            .anyMatch(node -> readiness.mayBeUp(node) && !next.mayBeUp(node));
    readiness = next;
  }

  /**
   * Whether a node has gone since the last call. Batches wait for it as their third replica until
   * their leaders hear that.
   */
  boolean takeNewsOfLoss() {
    boolean hasNews = hasLostNode;
    hasLostNode = false;
    return hasNews;
  }

  private static Set<Integer> completeGroups(NodeReport report) {
    return report.copies().stream()
        .filter(NodeReport.ReplicaStatus::complete)
        .map(NodeReport.ReplicaStatus::group)
        .collect(Collectors.toUnmodifiableSet());
  }

  ClockVote clocks() {
    return clocks;
  }

  Optional<ClusterTime> time(ClusterMetadata metadata) {
    return clocks.time(metadata.membership().memberIds());
  }

  List<String> clockWarnings(ClusterMetadata metadata) {
    return clocks.warnings(metadata.membership().memberIds(), liveness::isUp);
  }

  private boolean isFrom(NodeAddress member, Heartbeat beat) {
    long sender = beat.nodeReport().incarnation();
    if (member.equals(beat.node()) && !Objects.equals(displaced.get(member.id()), sender)) {
      return true;
    }
    Probe last = probes.get(member.id());
    probe(member.id(), sender);
    if (last == null || last.sender() != sender) {
      return false;
    }
    if (last.answerer() != sender) {
      throw new Refusal(
          Code.CONFLICT,
          "Another process runs as node %d, which is a member at %s. If that is the right one, wipe this disk; otherwise stop it, and start this one again."
              .formatted(member.id(), member.address()));
    }
    return true;
  }

  private void probe(int node, long sender) {
    if (probing.add(node)) {
      endpoint
          .loop()
          .when(
              endpoint.peers().call(node, new AskIncarnation(), NodeLiveness.SILENCE_MILLIS),
              answerer -> {
                probing.remove(node);
                probes.put(node, new Probe(sender, answerer.value()));
              },
              _ -> {
                probing.remove(node);
                probes.remove(node);
              });
    }
  }
}
