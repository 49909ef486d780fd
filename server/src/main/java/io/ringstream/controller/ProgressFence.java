package io.ringstream.controller;

import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.service.FencingToken;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Keeps a dead leader's late report from raising a shard's floor after its replicas have read that.
 * If their disks went back, they would lack what it reports. So a report counts only with the
 * shard's current token, which each reply carries, and which changes when a replica opens its log.
 * A living leader just reports again.
 */
final class ProgressFence {
  private record Replica(int shard, int node) {}

  private final Function<String, FencingToken> issue;
  private final Map<Integer, FencingToken> tokens = new HashMap<>();
  private final Map<Replica, Long> openings = new HashMap<>();

  ProgressFence(Function<String, FencingToken> issue) {
    this.issue = issue;
  }

  FencingToken tokenOf(int shard) {
    return tokens.computeIfAbsent(shard, _ -> issue.apply("progress"));
  }

  boolean admits(ReportShardProgress report) {
    return tokenOf(report.shard()).equals(report.fence());
  }

  /** A retry changes nothing, or a slow controller would never count a report. */
  void noteOpened(ReadFloor read) {
    Long before = openings.put(new Replica(read.shard(), read.node()), read.opening());
    if (!Objects.equals(before, read.opening())) {
      tokens.remove(read.shard());
    }
  }
}
