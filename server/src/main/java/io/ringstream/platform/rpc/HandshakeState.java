package io.ringstream.platform.rpc;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The cluster ids of one connection's two ends. A node with an empty disk has none, and may talk to
 * anyone. Once it has learned one, it sends its handshake again before any other frame.
 */
final class HandshakeState {
  private final Handshake own;
  private final LongSupplier ownId;
  private long announcedId;
  private long peerId = Rpc.NO_CLUSTER;

  HandshakeState(Handshake own, LongSupplier ownId) {
    this.own = own;
    this.ownId = ownId;
  }

  int to() {
    return own.to();
  }

  long peerId() {
    return peerId;
  }

  Frame hello() {
    announcedId = ownId.getAsLong();
    return own.withClusterId(announcedId).frame();
  }

  void announceIfChanged(Consumer<Frame> send) {
    if (announcedId != ownId.getAsLong()) {
      send.accept(hello());
    }
  }

  void accept(Frame hello) {
    peerId = own.require(hello).clusterId();
  }

  void requireSameCluster() {
    long id = ownId.getAsLong();
    if (id != Rpc.NO_CLUSTER && peerId != Rpc.NO_CLUSTER && id != peerId) {
      throw new IllegalArgumentException(
          "its data folder belongs to another cluster of the same name");
    }
  }
}
