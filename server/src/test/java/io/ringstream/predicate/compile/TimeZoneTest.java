package io.ringstream.predicate.compile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.ZoneOffsets;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A formula must not depend on the time zone rules of the node that evaluates it. */
class TimeZoneTest {
  private static final Instant NOON = Instant.parse("2026-07-01T12:00:00Z");

  record Stored(Formula formula) {}

  /** Renaming the zone stands for a node that has other rules under that name, or none. */
  @ParameterizedTest
  @ValueSource(strings = {"Europe/Minsk", "Mars/Olympus"})
  void aReplicaUsesTheRulesOfTheNodeThatCompiled(String otherName) {
    String cel = "time.getHours('Europe/Paris') == 14 && received.getHours('Europe/Paris') == 14";
    byte[] stored = CborCodec.encode(new Stored(PredicateCompiler.compile(cel, NOON)));
    byte[] renamed =
        new String(stored, ISO_8859_1).replace("Europe/Paris", otherName).getBytes(ISO_8859_1);
    var link = new Link("a", "b", NOON, "", List.of(), "", "", NOON);

    LinkPredicate predicate = LinkPredicate.of(CborCodec.decode(renamed, Stored.class).formula());

    assertThat(predicate.matches(Chunks.of(List.of(link))).cardinality()).isOne();
  }

  @Test
  void theCopyOfEveryZoneGivesItsOffsets() {
    var random = new Random(1);
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneRules original = ZoneId.of(name).getRules();
      ZoneRules copy =
          CborCodec.decode(CborCodec.encode(ZoneOffsets.of(original)), ZoneOffsets.class).toRules();

      assertThat(copy.getTransitions()).as(name).isEqualTo(original.getTransitions());
      assertThat(copy.getTransitionRules()).as(name).isEqualTo(original.getTransitionRules());
      assertThat(random.longs(50, -4_000_000_000L, 6_000_000_000L).mapToObj(Instant::ofEpochSecond))
          .as(name)
          .allMatch(time -> copy.getOffset(time).equals(original.getOffset(time)));
    }
  }
}
