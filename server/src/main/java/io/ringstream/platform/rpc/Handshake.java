package io.ringstream.platform.rpc;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.platform.codec.CborCodec;

/**
 * The first frame in each direction. Both sides close the connection unless it is what they expect.
 * {@link HandshakeState} compares the cluster ids.
 */
@JsonIgnoreProperties(ignoreUnknown = true) // Any release must be able to read its protocol.
public record Handshake(int protocol, String cluster, int to, long clusterId) {
  static final int PROTOCOL = 8;

  Handshake withClusterId(long id) {
    return new Handshake(protocol, cluster, to, id);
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
}
