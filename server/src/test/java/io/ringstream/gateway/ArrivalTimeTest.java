package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.gateway.admission.GatewayFixture;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalTimeTest extends GatewayFixture {
  @Test
  void aLinkGetsTheClustersTimeAndNotThatOfItsGateway() throws Exception {
    start();
    cluster.clockAheadMillis = Duration.ofDays(40).toMillis();

    connect().call(POST, LINK);

    Link link = cluster.batches.getFirst().chunks().getFirst().unpack().link(0);
    assertThat(List.of(link.time(), link.received()))
        .allMatch(time -> time.isAfter(Instant.now().plus(Duration.ofDays(39))));
  }
}
