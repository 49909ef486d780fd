package io.ringstream.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
  @ParameterizedTest
  @EnumSource
  void aBatchFollowsFromItsSeedAndIndexAlone(Traffic traffic) {
    Workload used = traffic.of(5, 100_000);
    used.batch(8);

    assertThat(text(used, 7)).isEqualTo(text(traffic.of(5, 100_000), 7));
    assertThat(text(used, 7)).isNotEqualTo(text(traffic.of(6, 100_000), 7));
  }

  @ParameterizedTest
  @EnumSource
  void theLinesSayWhatTheOracleBelieves(Traffic traffic) throws IOException {
    Workload workload = traffic.of(1, 8_000);
    for (int index = 0; index < workload.batches(); index++) {
      Batch batch = workload.batch(index);
      List<String> lines = text(workload, index).lines().toList();
      assertThat(lines).hasSize(workload.linksPerBatch());
      for (int row = 0; row < lines.size(); row++) {
        JsonNode link = Json.MAPPER.readTree(lines.get(row));
        assertThat(workload.entity(link.get("src").asText())).isEqualTo(batch.src()[row]);
        assertThat(workload.entity(link.get("dst").asText())).isEqualTo(batch.dst()[row]);
        assertThat(millis(link.get("time"))).isEqualTo(batch.millis()[row]);
        assertThat(link.get("sensor").asText()).isEqualTo(Batch.sensorName(batch.sensor()[row]));
        assertThat(link.path("tags").valueStream().map(JsonNode::asText).toList())
            .isEqualTo(Tag.texts(batch.tags()[row]));
      }
    }
  }

  @Test
  void fiveBillionLinksStillHaveNumbersForTheirEntities() {
    Workload workload = Traffic.OFFICE.of(1, 5_000_000_000L);
    Batch last = workload.batch(workload.batches() - 1);

    assertThat(workload.entities()).isGreaterThan(500_000_000);
    for (int entity : last.dst()) {
      assertThat(workload.entity(workload.name(entity))).isEqualTo(entity);
    }
  }

  @Test
  void entitiesRecurInAnOfficeAndHardlyInAScan() {
    assertThat(entitiesPerLink(Traffic.OFFICE)).isBetween(0.05, 0.12);
    assertThat(entitiesPerLink(Traffic.SCAN)).isGreaterThan(0.9);
  }

  /**
   * Links that share no entity each need an anchor of their own, and the sources cover all links.
   */
  @Test
  void aThirdOfRoamingEntitiesAreNeededToTouchEveryLink() {
    Workload workload = Traffic.ROAMING.of(1, 1_000_000);
    var named = new BitSet();
    var sources = new BitSet();
    var inDisjointLinks = new BitSet();
    for (int index = 0; index < workload.batches(); index++) {
      Batch batch = workload.batch(index);
      for (int row = 0; row < workload.linksPerBatch(); row++) {
        int src = batch.src()[row];
        int dst = batch.dst()[row];
        sources.set(src);
        named.set(src);
        named.set(dst);
        if (!inDisjointLinks.get(src) && !inDisjointLinks.get(dst)) {
          inDisjointLinks.set(src);
          inDisjointLinks.set(dst);
        }
      }
    }

    assertThat(3 * sources.cardinality()).isEqualTo(named.cardinality());
    assertThat(inDisjointLinks.cardinality() / 2).isEqualTo(sources.cardinality());
  }

  @Test
  void oneHotProducerSendsMoreThanHalf() {
    Workload workload = Traffic.HOT.of(1, 1_000_000);

    assertThat(
            IntStream.range(0, workload.batches()).filter(i -> workload.producer(i) == 0).count())
        .isGreaterThan(workload.batches() / 2);
  }

  @Test
  void theLongestNameIsAtTheLimit() {
    assertThat(Naming.LONGEST.name(61).getBytes(UTF_8)).hasSize(Link.MAX_NAME_BYTES);
  }

  private static double entitiesPerLink(Traffic traffic) {
    Workload workload = traffic.of(1, 2_000_000);
    var named = new BitSet();
    for (int index = 0; index < workload.batches(); index++) {
      Batch batch = workload.batch(index);
      Arrays.stream(batch.src()).forEach(named::set);
      Arrays.stream(batch.dst()).forEach(named::set);
    }
    return named.cardinality() / 2e6;
  }

  private static long millis(JsonNode time) {
    return time.isNumber() ? time.asLong() : Instant.parse(time.asText()).toEpochMilli();
  }

  private static String text(Workload workload, int index) {
    return UTF_8.decode(Lines.of(workload, workload.batch(index))).toString();
  }
}
