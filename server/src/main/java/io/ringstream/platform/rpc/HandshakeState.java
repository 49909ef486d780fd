package io.ringstream.platform.rpc;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one connection's two ends have said of themselves. A node with an empty disk has no cluster
 * id, and may talk to anyone. Once it has learned one, or a higher feature level, it sends its
 * handshake again before any other frame.
 */
final class HandshakeState {
  private final Supplier<Handshake> own;
  private Handshake announced;
  private Handshake peer;

  HandshakeState(Supplier<Handshake> own) {
    this.own = own;
    this.announced = own.get();
    this.peer = announced.withClusterId(Rpc.NO_CLUSTER);
  }

  int to() {
    return announced.to();
  }

  long peerId() {
    return peer.clusterId();
  }

  Frame hello() {
    announced = own.get();
    return announced.frame();
  }

  void announceIfChanged(Consumer<Frame> send) {
    if (!announced.equals(own.get())) {
      send.accept(hello());
    }
  }

  void accept(Frame hello) {
    peer = announced.require(hello);
  }

  /** This comes after both handshakes have been sent, so that each end can tell its operator. */
  void requireCompatible() {
    own.get().requireCompatible(peer);
  }
}
