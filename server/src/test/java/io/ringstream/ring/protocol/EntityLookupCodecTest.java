package io.ringstream.ring.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class EntityLookupCodecTest {
  @Test
  void entityLookupsArriveAsTheyLeftAndAnUnknownOneTakesSeventeenBytes() {
    var label = new Label(Long.MIN_VALUE, -7);
    var entityLookups = new ArrayList<>(Collections.nCopies(1_000, EntityLookup.of(label)));
    entityLookups.add(
        500, new EntityLookup(label, new Label(-7, 8), 5_000_000_000L, 3, EntityLookup.NONE, 9));
    var ask = new LookupRequest(entityLookups, false, Freshness.FRESH, 100);

    byte[] bytes = CborCodec.encode(ask);

    assertThat(CborCodec.decode(bytes, LookupRequest.class)).isEqualTo(ask);
    assertThat(bytes.length).isLessThan(17 * 1_000 + 200);
  }
}
