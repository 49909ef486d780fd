package io.ringstream.shard.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back a leader's answers to probes until no batch that was routed by an older version can
 * still be saved in its shard.
 *
 * <p>The leader takes no such batch once it knows the new version. It then commits one more entry,
 * behind all that it had taken. That also proves that no other leader was elected before the
 * version existed, and a later one learns the version together with its first credit.
 */
final class RoutingFence {
  private int version;
  private int fencedVersion;
  private CompletableFuture<Boolean> fenced = completedFuture(true);

  /** The newest version that the leader knows. */
  int version() {
    return version;
  }

  /** Returns whether that version is news. */
  boolean learn(int heard) {
    if (heard <= version) {
      return false;
    }
    if (!needsEntry()) {
      fenced = new CompletableFuture<>();
    }
    version = heard;
    return true;
  }

  boolean needsEntry() {
    return fencedVersion < version;
  }

  /**
   * An entry is applied that was made while that version was known, and left no batch unfinished.
   */
  void noteApplied(int knownVersion) {
    fencedVersion = Math.max(fencedVersion, knownVersion);
    if (!needsEntry()) {
      fenced.complete(true);
    }
  }

  CompletableFuture<?> whenFenced() {
    return fenced;
  }

  void end() {
    fenced.completeExceptionally(RpcException.notLeader(RpcException.NOBODY));
  }
}
