package io.ringstream.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.forest.Label;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Wire;
import io.ringstream.ring.RingMessages.Ask;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PackedSightingsTest {
  @Test
  void sightingsArriveAsTheyLeftAndAnUnknownOneTakesSeventeenBytes() {
    var label = new Label(Long.MIN_VALUE, -7);
    var sightings = new ArrayList<>(Collections.nCopies(1_000, Sighting.of(label)));
    sightings.add(500, new Sighting(label, 5_000_000_000L, 3, Sighting.NONE, 9));
    var ask = new Ask(sightings, false, Freshness.FRESH, 100);

    byte[] bytes = Wire.encode(ask);

    assertThat(Wire.decode(bytes, Ask.class)).isEqualTo(ask);
    assertThat(bytes.length).isLessThan(17 * 1_000 + 200);
  }
}
