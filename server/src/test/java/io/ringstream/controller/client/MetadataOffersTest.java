package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Label;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MetadataOffersTest {
  private final MetadataOffers offers = new MetadataOffers(4);

  @Test
  void anEmptyNodeJoinsMostMembersAndNotTheFirstThatAnswers() {
    assertThat(offers.accepts(4, offer(9, false), 0)).isFalse();
    assertThat(offers.accepts(0, offer(1, false), 0)).isFalse();
    assertThat(offers.accepts(1, offer(1, false), 0)).isFalse();
    assertThat(offers.accepts(2, offer(1, false), 0)).isTrue();
    assertThat(offers.accepts(4, offer(9, false), 0)).isFalse();
  }

  @Test
  void oneMemberIsEnoughIfItReachesItsController() {
    assertThat(offers.accepts(0, offer(1, true), 0)).isTrue();
  }

  @Test
  void orIfNobodyElseAnswersForHalfAMinute() {
    assertThat(offers.accepts(0, offer(1, false), 0)).isFalse();
    assertThat(offers.accepts(0, offer(1, false), 31_000)).isTrue();
  }

  private static MetadataResponse offer(long key, boolean reachesController) {
    var metadata = ClusterMetadata.founding(TestMetadata.members(5), new Label(key, key));
    return new MetadataResponse(MetadataUpdate.of(metadata, 0), Set.of(), reachesController, "");
  }
}
