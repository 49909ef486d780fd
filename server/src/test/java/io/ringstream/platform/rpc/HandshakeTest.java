package io.ringstream.platform.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HandshakeTest {
  private final Handshake own = new Handshake(1, "desk", 4, 0);

  @Test
  void aPeerOfAnotherReleaseIsRefusedInWordsThatSayWhatToDo() {
    assertThatThrownBy(() -> own.require(new Handshake(2, "desk", 4, 0).frame()))
        .hasMessageContaining("protocol 2, and this node 1")
        .hasMessageContaining("run the same release");
  }

  @Test
  void soIsOneOfAnotherClusterOrWithAWrongAddress() {
    assertThatThrownBy(() -> own.require(new Handshake(1, "other", 4, 0).frame()))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> own.require(new Handshake(1, "desk", 5, 0).frame()))
        .hasMessageContaining("node 5");
  }
}
