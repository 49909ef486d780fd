package io.ringstream.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.model.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ProducerDedupTableTest {
  private static final int SHARDS = 3;

  private final ProducerDedupTable producers = new ProducerDedupTable(SHARDS);

  @Test
  void aRetryFindsWhereItsBatchEndsAndLaterItsWatermark() {
    producers.remember(origin(0), 10);
    producers.remember(origin(1), 20);
    producers.assignWatermark(new WatermarkRange(0, 10, 7));
    assertThat(producers.recall(origin(0))).isEqualTo(new AppendResult.Stamped(7));
    assertThat(producers.recall(origin(1))).isEqualTo(new AppendResult.Stored(20));
    assertThat(producers.recall(origin(2))).isNull();
    assertThat(producers.recall(new Batch.Origin("another", 0, 0))).isNull();
  }

  @Test
  void aKnownSequenceWithAnotherBodyIsRefused() {
    producers.remember(origin(0), 10);
    assertThat(codeOf(producers.recall(new Batch.Origin("sensor", 0, 1))))
        .isEqualTo(Code.SEQUENCE_REUSED);
  }

  @Property(tries = 100)
  void any64SequencesMayComeInAnyOrderAndNoneCountsTwice(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var shard = new ProducerDedupTable(SHARDS);
    var ends = new TreeMap<Long, Long>();
    for (int sent = 0; sent < 500; sent++) {
      long newest = ends.isEmpty() ? 0 : ends.lastKey();
      long sequence = Math.max(0, newest + random.nextInt(-70, 10));
      AppendResult outcome = shard.recall(origin(sequence));
      if (sequence <= newest - 64) {
        assertThat(codeOf(outcome)).isEqualTo(Code.SEQUENCE_TOO_OLD);
      } else if (ends.containsKey(sequence)) {
        assertThat(outcome).isEqualTo(new AppendResult.Stored(ends.get(sequence)));
      } else {
        assertThat(outcome).isNull();
        ends.put(sequence, sent + 1L);
        shard.remember(origin(sequence), sent + 1);
      }
    }
  }

  @Test
  void aSnapshotKeepsWhatIsStampedAndWhatHasYetToBe() throws IOException {
    producers.remember(origin(0), 10);
    producers.remember(origin(1), 20);
    producers.assignWatermark(new WatermarkRange(0, 10, 7));
    var bytes = new ByteArrayOutputStream();
    producers.write(new DataOutputStream(bytes));

    var restored = new ProducerDedupTable(SHARDS);
    restored.read(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    restored.assignWatermark(new WatermarkRange(10, 20, 9));
    assertThat(restored.recall(origin(0))).isEqualTo(new AppendResult.Stamped(7));
    assertThat(restored.recall(origin(1))).isEqualTo(new AppendResult.Stamped(9));
  }

  @Test
  void aProducerThatSendsOnceAWeekIsRememberedByEveryShardAndASilentOneIsForgotten() {
    producers.remember(origin(0), 10);
    producers.age(Duration.ofDays(7L * SHARDS).toMillis());
    assertThat(producers.recall(origin(0))).isNotNull();
    producers.age(Duration.ofDays(8).toMillis());
    assertThat(producers.recall(origin(0))).isNull();
  }

  private static Batch.Origin origin(long sequence) {
    return new Batch.Origin("sensor", sequence, 1_000 + sequence);
  }

  private static Code codeOf(AppendResult outcome) {
    return ((AppendResult.Refused) outcome).code();
  }

  @Test
  void longNamesTakeMorePlaces() {
    var table = new ProducerDedupTable(1);
    String padding = "ж" + "x".repeat(120);
    int number = 0;
    for (; table.hasPlaceFor("greedy/" + padding + number, 900); number++) {
      table.remember(Batch.Origin.of("greedy", padding + number, 0, 0), number + 1);
    }

    assertThat(number).isLessThanOrEqualTo(450);
  }

  @Test
  void theTablesOfAClusterThatHasShrunkStillFitOneNode() {
    long nodeBytes = 90 << 20;

    assertThat(
            10
                * ProducerDedupTable.placesPerShard(nodeBytes, 10, 3)
                * ProducerDedupTable.bytesEach(10))
        .isLessThanOrEqualTo(nodeBytes);
  }
}
