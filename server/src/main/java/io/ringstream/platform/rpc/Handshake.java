package io.ringstream.platform.rpc;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;

/**
 * The first frame in each direction. Both sides close the connection unless it is what they expect.
 *
 * @param protocol stands for the frames and this record. Versions before 0.3 had no levels, and
 *     raised it instead.
 * @param levels those at which this node can still run; null from a version before 0.3
 */
@JsonIgnoreProperties(ignoreUnknown = true) // Any release must be able to read its protocol.
public record Handshake(
    int protocol, String cluster, int to, long clusterId, FeatureLevels levels) {
  static final int PROTOCOL = 8;

  Handshake withClusterId(long id) {
    return new Handshake(protocol, cluster, to, id, levels);
  }

  Frame frame() {
    return new Frame(Frame.Kind.HELLO, 0, "", CborCodec.encode(this));
  }

  /** What it throws goes into the log as it is, so it quotes no text of the other side's. */
  Handshake require(Frame frame) {
    if (frame.kind() != Frame.Kind.HELLO) {
      throw new IllegalArgumentException("it did not say hello");
    }
    Handshake other = CborCodec.decode(frame.body(), Handshake.class);
    if (other.protocol() != protocol) {
      throw new IllegalArgumentException(
          "it speaks protocol %d, and this node %d: run the same release on both"
              .formatted(other.protocol(), protocol));
    }
    if (!cluster.equals(other.cluster())) {
      throw new IllegalArgumentException("it belongs to another cluster");
    }
    if (other.to() != to) {
      throw new IllegalArgumentException(
          "it takes node %d's address for that of node %d".formatted(to, other.to()));
    }
    return other;
  }

  void requireCompatible(Handshake other) {
    if (clusterId != Rpc.NO_CLUSTER
        && other.clusterId != Rpc.NO_CLUSTER
        && clusterId != other.clusterId) {
      throw new IllegalArgumentException(
          "its data folder belongs to another cluster of the same name");
    }
    if (other.levels == null || !levels.overlaps(other.levels)) {
      throw new IllegalArgumentException(
          "it can run at feature %s, and this node at %s: run a release that has the cluster's level on both"
              .formatted(other.levels, levels));
    }
  }
}
