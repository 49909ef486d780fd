package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PeerMetadataTest {
  private static final int WAITING = 9;
  private static final long VERSION = 5;

  @Test
  void onlyAMemberPassesOnNewerMetadata() {
    assertThat(answerOf(1, 3, VERSION - 1)).isPresent();
    assertThatThrownBy(() -> answerOf(WAITING, 3, VERSION - 1)).hasMessageContaining("incomplete");
  }

  @Test
  void aWaitingNodeDoesNotHoldUpTheRestartOfAClusterOfOne() {
    assertThat(answerOf(WAITING, 1, VERSION)).isEmpty();
    assertThat(answerOf(WAITING, 1, VERSION - 1)).isEmpty();
  }

  @Test
  void aWaitingNodeDoesNotLetAnEmptyDiskFoundASecondCluster() {
    assertThatThrownBy(() -> answerOf(WAITING, 1, 0)).hasMessageContaining("incomplete");
  }

  private static Optional<MetadataUpdate> answerOf(int node, int members, long knownVersion) {
    return PeerMetadata.passOn(
        node,
        TestMetadata.founding(members).withVersion(VERSION),
        new GetMetadata(0, knownVersion, 0));
  }
}
