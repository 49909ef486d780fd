package io.ringstream.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.model.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProducerSharesTest {
  private static final int PLACES = 900;

  @Test
  void aTokenThatInventsProducersLeavesPlacesForOthersAfterARestartToo() throws IOException {
    var before = new ProducerDedupTable(1);
    for (int number = 0; before.hasPlaceFor("greedy/" + number, PLACES); number++) {
      before.remember(Batch.Origin.of("greedy", Integer.toString(number), 0, 0), number + 1);
    }
    var snapshot = new ByteArrayOutputStream();
    before.write(new DataOutputStream(snapshot));
    var after = new ProducerDedupTable(1);
    after.read(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

    assertThat(after.hasPlaceFor("greedy/another", PLACES)).isFalse();
    assertThat(after.hasPlaceFor("greedy/790", PLACES)).isTrue();
    assertThat(after.hasPlaceFor("honest/first", PLACES)).isTrue();
  }
}
