package io.ringstream.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.ringstream.disk.NewerFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
  sealed interface State {}

  @JsonTypeName("Done")
  record Finished(@JsonProperty("at") long watermark) implements State {}

  @Stored
  @JsonIgnoreProperties("retired")
  record Job(
      State state,
      long count,
      String text,
      List<Long> list,
      Set<Long> set,
      Map<String, Long> map,
      @Nullable String note,
      @Nullable List<Long> extras) {}

  private static final List<Object> DONE = List.of("Done", Map.of("at", 7));

  @Test
  void olderDataGivesDefaultsForNewFieldsAndMayHoldRetiredOnes() {
    byte[] old = Wire.encode(Map.of("state", DONE, "retired", List.of(Map.of("host", 1))));

    var expected = new Job(new Finished(7), 0, "", List.of(), Set.of(), Map.of(), null, null);
    assertThat(Wire.decodeStored(old, Job.class)).isEqualTo(expected);
    assertThat(Wire.decodeStored(Wire.encode(expected), Job.class)).isEqualTo(expected);
  }

  @Test
  void anUnknownFieldOrTypeIsRefusedAndIsNotTakenForDamage() {
    byte[] field = Wire.encode(Map.of("state", DONE, "links", List.of(1)));
    byte[] type = Wire.encode(Map.of("state", List.of("Paused", Map.of())));

    assertThatThrownBy(() -> Wire.decodeStored(field, Job.class))
        .isInstanceOf(NewerFormat.class)
        .hasMessageContaining("the field links");
    assertThatThrownBy(() -> Wire.decodeStored(type, Job.class))
        .isInstanceOf(NewerFormat.class)
        .hasMessageContaining("the type Paused");
    assertThatThrownBy(() -> Message.of(field).decode(Job.class))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
